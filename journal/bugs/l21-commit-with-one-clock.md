# L21: A commit was dated by one wrong clock

- **Found by:** the followups tester (a model).
- **Symptom:** when its peers answered 1.2 s late, an origin dated a commit 72 h ago, and the previous generation expired.
- **Cause:** without replies in 1 s, the commit used the local clock.
- **Fix:** it waits up to 5 s for a majority's clocks, and otherwise answers 503, as does a change of the settings. The checker allows early expiry only if two
  clock faults overlap; it used to allow it during any.
- **Cost:** a commit can wait for slow peers.
- **Test:** `retention/test_slow_commit_uses_one_wrong_clock.py`.
