# L902: an outer job deletes the archive of a host whose directory has the same path

- **Found by:** an independent test (a model) of the fix of [L618](l618-outer-job-deletes-inner-archive.md).
- **Symptom:** one host publishes `/srv/mirror/docs` at `/docs`. Another has a file there too, and its `publish /srv/mirror --delete` deletes the archive's other files.
- **Cause:** the path was the only evidence of which directory had been published.
- **Fix:** the archive is another job's if a different credential made its last publish, and the nearest local parent of an omitted path has not changed since before that. The path was then not deleted here.
- **Rejected:** the credential alone. After an import by parts under the administrator's, the outer job would fail at its first update. The host name, which changes at each run of a container.
- **Cost:** one `stat` for each omitted path of such an archive. The test compares the publisher's clock with the origins'. A shared credential is [L904](l904-same-path-and-credential.md).
- **Test:** `scripts/test-regressions L902`.
