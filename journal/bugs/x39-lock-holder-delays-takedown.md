# X39: after a crash during an upgrade, an origin kept taken-down content

- **Found by:** the copies tester (a model).
- **Symptom:** the restarted origin deleted no blob until the process of 0.3.0 exited, at most `drain_timeout` later. Clients were not affected.
- **Cause:** the process of [L35](l35-successor-crash-resumes-audit.md) keeps the crashed one's removal lock, which stops every other process's removals.
- **Fix:** each holder listens on a control socket of its own. A starting origin sends it the new removal lock, and the holder closes the old one.
- **Rejected:** releasing the lock, because the old audit may still run at a second crash. Giving the holder's lock to the origin, because its next
  restart in place would release it.
- **Cost:** one hidden socket file beside the configuration for each concurrent holder.
- **Test:** `X39`, and `--second-crash` in `L35`.

`splitkey hold-lock` is gone, because processes before 0.4.0 [are refused](../supported-releases.md).
