# H92: A takedown after an upgrade in place cut running downloads

- **Found by:** a developer (a model), from a tester's lead. Release 0.3.0 finishes those downloads.
- **Symptom:** After a sole origin's upgrade from 0.3.0, a takedown cut the `split` downloads that were still on the replaced process.
- **Cause:** Since X16's fix, the saved pin of a taken-down blob lasts only while a replaced process locks `pins-1`. Release 0.3.0 takes no lock,
  so the successor dropped the pin and refused the fills, while the edge deleted its copy.
- **Fix:** `splitkey hold-lock`, which runs as long as such a process, holds that lock for it. The lock thus also survives the successor's crash.
- **What remains:** An edge of 0.3.0 that has all of a download's tags leaves a restarting origin, so the replaced process exits, and a takedown then cuts the download.
  Release 0.3.0 finishes it, but keeps the content for `drain_timeout` (X16). Two cases are expected to fail.
- **Attempt on the remainder:** The successor kept the pin while it had the download's descriptor from the replaced process. That passed one of two runs,
  because the replaced process can exit before it has sent its descriptors. No origin then knows of the download, and the old edge sends only fills, so only a timer
  could keep the content, which is X16. The attempt was undone.
- **Cost:** The content stays on that origin until the replaced process exits, as after any other restart.
- **Test:** `scripts/test-regressions H92`, which fails without the fix.

Closed: edges before 0.4.0 [are refused](../supported-releases.md). With a newer edge the two cases still failed, for another cause: an origin that accepts a download with all its tags pinned nothing. An attached connection now pins its blob.
