# B22: a leader that resumed from a pause aborted a live publish

- **Found by:** the core tester (a model).
- **Symptom:** a publish that had been renewed at the new leader throughout failed.
- **Cause:** the old leader timed it out by its own outdated state.
- **Fix:** it passes a read barrier first, and measures the silence up to that barrier's start.
- **Cost:** two barriers a second on the leader while a publication is open.
- **Test:** `B22`.
