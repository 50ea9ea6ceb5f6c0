# L35: a successor's crash let the audit of release 0.3.0 delete confirmed files

- **Found by:** the upgrades tester (a model).
- **Symptom:** an origin was upgraded in place during an audit, confirmed a publish and was killed. The old process deleted some of those files.
- **Cause:** the lock of [L1](l1-replaced-process-audit.md) ended with the successor.
- **Fix:** a child process, `splitkey hold-lock`, shares the lock until the old process exits. The reply to a takeover says how many earlier
  processes need none, so a further restart starts one too.
- **Rejected:** sending the descriptor to the old process. It reads and closes it, unless it takes the successor for crashed, and then SIGTERM would cut its downloads.
- **What remains:** SIGTERM ends the child, because a service manager must be able to stop it. After a crash, the old process exits on the same signal.
- **Cost:** one idle process while an origin of an earlier release finishes its responses.
- **Test:** `L35`.

`splitkey hold-lock` is gone, because processes before 0.4.0 [are refused](../supported-releases.md).
