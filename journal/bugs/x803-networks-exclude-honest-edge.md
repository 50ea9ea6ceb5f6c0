# X803: 16 client networks can take an honest edge out of DNS (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** clients of 20 networks that aborted their downloads took one of three healthy edges out of DNS. Findings exclude at most a tenth of the edges, or one.
- **Cause:** an origin cannot tell a client's abort from an edge's cut.
- **Untried remedy:** confirm a finding with test downloads from other addresses.
- **Test:** `scripts/test-regressions X803`, an expected failure.
