# L616: the only holder of a lifted file deleted it after a move that it had missed

- **Found by:** an independent test (a model).
- **Symptom:** the holder was down while the move ended. Its next audit deleted the file, which it had been serving.
- **Cause:** the move cannot wait for a lifted blob that no answering origin has, because a takedown normally deletes all copies. The audit spared only blobs with a record of damage.
- **Fix:** an audit keeps and uploads every retained blob that the bucket lacks, for whatever reason.
- **Cost:** an audit that finds local copies of a site in a bucket reads the index of retained blobs.
- **Test:** `scripts/test-regressions L616`.
