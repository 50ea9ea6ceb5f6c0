# H450: a renewal that waited for the disk blocked the control requests of all edges

- **Found by:** an independent test (a model). Unreleased.
- **Cause:** each renewal read the CA's files on the calling thread. Edges' requests had just moved to one task queue, which starts a helper only between tasks. While one read blocked, the origin answered no heartbeat and no poll for revocations, and reported every edge as down.
- **Fix:** the read runs on the blocking pool, one at a time, so that repeated renewals cannot fill that pool either.
- **Test:** `scripts/test-regressions H450`.
