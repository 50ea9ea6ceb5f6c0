# L904: an outer job deletes the archive of another host with the same path and credential (open)

- **Found by:** the fix of [L902](l902-same-path-on-another-host.md).
- **Symptom:** that of L902, if the hosts share a credential, or if the outer host's directory has changed since the inner publish. By reading, the same follows once the outer job has written into the archive and the inner publish has left the history.
- **Cause:** the catalog then has the same record as after an import by parts from the outer host, whose omitted paths must be deleted.
- **Rejected:** the directory's time without the credential. A file that was deleted before a publish of the subdirectory without `--delete` would stop the outer job.
- **Remedy:** `--exclude` in the outer job.
- **Test:** `scripts/test-regressions L904`, an expected failure.
