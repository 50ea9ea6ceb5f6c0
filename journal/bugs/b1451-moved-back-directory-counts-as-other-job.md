# B1451: a directory that is moved back counts as another job's (open)

- **Found by:** a test of the fix of [L904](l904-same-path-and-credential.md) (a model), which has caused it.
- **Symptom:** one host publishes a part with `--prefix`, and then moves the earlier directory back. The outer `publish --delete` exits with 1 and names `archives remove`. No file is lost.
- **Cause:** a rename changes the time of the top directory only. Its subdirectories seem to have lacked the new paths since before their publish, as on another host.
- **Rejected:** requiring old times of all parents. An outer host that has written any file into the top directory has the same times, and its job would then delete the inner archive ([L1280](l1280-same-path-after-local-change.md)).
- **Remedy:** `archives remove`, or a publish of that part with `--delete`.
- **Test:** `scripts/test-regressions B1451`, an expected failure.
