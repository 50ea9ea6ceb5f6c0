# H49: a restarted origin with a full disk became a ready voter

- **Found by:** the ledger tester (a model).
- **Symptom:** its `/ready` was 200, and stopping the next origin stopped all writes.
- **Cause:** since the fix of H17 it acknowledged a snapshot that was only in memory, so the leader promoted it.
- **Fix:** only a voter acknowledges applied entries without its disk.
- **Cost:** a learner that cannot write a snapshot serves nothing newer, as in release 0.3.0.
- **Test:** `H49`.
