# H49: a restarted origin with a full disk became a ready voter

- **Found by:** the ledger tester (a model).
- **Symptom:** its `/ready` was 200, and stopping the next origin stopped all writes.
- **Cause:** since the fix of H17 it acknowledged a snapshot that was only in memory, so the leader promoted it.
- **Fix:** only a voter acknowledges applied entries without its disk.
- **Cost:** a learner that could not write a snapshot served nothing newer, until the fix of [H620](h620-unwritable-learner.md).
- **Test:** `H49`.
