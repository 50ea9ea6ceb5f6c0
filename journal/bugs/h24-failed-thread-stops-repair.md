# H24: a failed thread creation stopped a blob's repair for ever

**Found by** the libraries tester (a model).

**Symptom.** After one second at the thread limit, a ready origin never got a file.

**Cause.** The store's parallel `fsync` panicked when it could not start a thread. The transfer's task ended without removing its entries, and
every later fetch of those blobs waited for it.

**Fix.** The commit fails with the error and is retried. A guard removes a transfer's entries however its task ends.

**Cost.** None.

**Tests.** `H24`.
