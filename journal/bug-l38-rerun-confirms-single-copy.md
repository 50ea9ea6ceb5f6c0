# L38: a repeated publish confirmed a file that was on one origin

- **Found by:** the records tester (a model).
- **Symptom:** a publish uploaded a lost or lifted file again, and failed because two of three disks were full. Its rerun exited with 0, and one replaced disk lost the file.
- **Cause:** an unchanged path stages nothing, so only the upload waited for a majority. The rerun uploaded nothing, because its origin had the blob.
- **Fix:** `GetLostBlobs` also names the lifted blobs, and those that too many voters have failed to fetch. The publisher has a majority store those of its source before it commits.
- **Rejected:** counting the copies of every unchanged file. After the loss of a majority, each publish would wait for the whole catch-up.
- **What remains:** a voter reports a failed fetch only after its first round of repair, and one of release 0.3.0 never. A publisher of 0.3.0 does not wait.
- **Cost:** one round trip to a majority for each publish of a directory. It fails while too few voters can store one of its unchanged files.
- **Test:** `cases/l38.txt`.
