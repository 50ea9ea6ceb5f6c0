# H639: an edge that starts in a cut-off region is never ready (open)

- **Found by:** an independent test (a model).
- **Symptom:** it serves clients, but `/ready` stays 503, `restart` fails, and its peers wait 3 s for fills that it does not accept.
- **Cause:** its first membership snapshot needs a majority barrier, while its heartbeats already make it a member.
- **Untried remedy:** use the read group's barrier, which covers every confirmed revocation.
- **Test:** `scripts/test-regressions H639`, an expected failure.
