# L374: an idle sole origin never filled its new page store

- **Found by:** an independent test (a model) of [L240](l240-lost-page-store.md)'s other forms: a database that is truncated, partly zeroed or reverted in place. Deleting only its log lost nothing.
- **Symptom:** the origin had every page in memory and had noticed the damage, but after a restart its paths gave 503.
- **Cause:** a replacement ended only with a peer's state, or with the snapshot after the next MiB of log.
- **Fix:** if no peer supplies a state, the origin writes its own, and repeats that every 3 s.
- **Test:** `L374`.
