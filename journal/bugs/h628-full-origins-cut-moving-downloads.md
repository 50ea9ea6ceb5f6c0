# H628: full origins refuse the downloads of one that died (open)

- **Found by:** an independent test (a model).
- **Symptom:** while idle apt connections filled the two survivors for 10 s, all ten downloads of the dead origin were cut.
- **Cause:** a moved connection is admitted like a new one, and its refusal looks like an unknown descriptor, which the edge gives up after 3 s. This may contribute to H461.
- **Untried remedy:** reserve room or evict an idle connection for a move, and send a refusal that the edge retries.
- **Test:** `scripts/test-regressions H628`, an expected failure.
