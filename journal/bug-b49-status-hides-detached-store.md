# B49: `status` takes a detached blob store for a catch-up (open)

- **Found by:** the copies tester (a model). Release 0.3.0 fails too.
- **Symptom:** After the deletion of a sole origin's `blobs`, `status` says "Clients can download" until a request fails. `/ready` is right.
- **Cause:** H89's fix reports the failed check of the disk only as a catch-up.
- **Left to try:** giving the origin's report the cause.
- **Test:** tests/regressions/cases/b49.txt, expected to fail.
