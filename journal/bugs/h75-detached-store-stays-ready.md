# H75: an origin without its `blobs` directory stayed ready

- **Found by:** the budgets tester (a model).
- **Symptom:** after `rm -r blobs`, every file got 503 and `/ready` was 200.
- **Cause:** the store's descriptor named a deleted directory, which readiness ignored.
- **Fix:** the disk probe compares the descriptor with the path every 5 s, and `/ready` gives the cause while they differ.
- **Rejected:** creating the directory again. After an unmount, repair would fill the file system below it.
- **Cost:** two `stat` calls for each probe. The origin needs a restart.
- **Test:** `H75`.
