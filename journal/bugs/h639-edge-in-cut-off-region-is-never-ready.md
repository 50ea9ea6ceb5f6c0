# H639: an edge that started in a cut-off region was never ready

- **Found by:** an independent test (a model).
- **Symptom:** it served clients, but `/ready` stayed 503, `restart` failed, and its peers waited 3 s for fills that it did not accept.
- **Cause:** its first membership snapshot needed a majority barrier, while its heartbeats already made it a member.
- **Fix:** the snapshot takes the barrier of a client's request. A revocation is confirmed only after every read group has acknowledged it, so the snapshot still has each confirmed one.
- **Cost:** none.
- **Test:** `scripts/test-regressions H639`.
