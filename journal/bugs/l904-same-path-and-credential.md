# L904: an outer job deletes the archive of another host with the same path and credential

- **Found by:** the fix of [L902](l902-same-path-on-another-host.md).
- **Cause:** the catalog then has the same record as after an import by parts from the outer host, whose omitted paths must be deleted.
- **Rejected:** the directory's time without the credential. A file that was deleted before a publish of the subdirectory without `--delete` would stop the outer job.
- **Symptom:** that of L902, if the hosts share a credential.
- **Fix:** the archive is another job's if one of its last 16 publishes has written a path that this directory has lacked since before that publish. It cannot have come from here.
- **Cost:** two requests for each such publish, only if the directory's time is older. The test compares the publisher's clock with the origins'. [L1280](l1280-same-path-after-local-change.md) remains.
- **Test:** `scripts/test-regressions L904`.
