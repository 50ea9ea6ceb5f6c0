# B56: `restore` failed on a read-only backup without its empty directories

- **Found by:** the runbooks tester (a model).
- **Symptom:** after a round trip through object storage, `restore` exited with 1 and blamed another process.
- **Cause:** opening a blob store created its directories, even for a reader.
- **Fix:** a directory that is absent and cannot be created counts as empty.
- **Cost:** none.
- **Test:** `B56`.
