# B49: `status` took a detached blob store for a catch-up

- **Found by:** the copies tester (a model). Release 0.3.0 fails too.
- **Symptom:** After the deletion of a sole origin's `blobs`, `status` says "Clients can download" until a request fails. `/ready` is right.
- **Cause:** H89's fix reports the failed check of the disk only as a catch-up.
- **Fix:** origins report that failure through `GetDiskFault`, and `status` shows it as the problem `disk_fault`.
- **Cost:** one more request to each origin for a status.
- **Test:** `scripts/test-regressions B49`.
