# L606: a slow list removes a file that a later publish has confirmed

- **Found by:** an independent test (a model).
- **Symptom:** A publish with `*deleting a.deb` loses to the job's next run, which has copied the file again. It retries, and removes the file.
- **Cause:** A deleted path was never looked up in the source.
- **Fix:** A deleted path that the source has makes the publish compare the whole directory. `--remove-from` may name a file that the source keeps, so there a retry drops only the paths that the source has written since the list was read. See [change lists](../change-lists.md#lists-that-cannot-be-trusted).
- **Cost:** One `lstat` for each removed path. A retry of a bucket's list sends one `HEAD` for each.
- **Test:** `scripts/test-regressions L606`. The bucket's variant has no test.
