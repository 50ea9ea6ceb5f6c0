# W2: `export` truncated files after a failover

- **Found by:** the publishing tester (a model).
- **Symptom:** after the serving origin paused for 3 s, `export` exited 0 with truncated files and wrong dates.
- **Cause:** a failover dropped the attempt, but not its blocking reader. When the first origin resumed, that thread truncated
  files which the second attempt had completed, and the process exited in the middle of one. `backup` had the same threads.
- **Fix:** dropping an attempt ends its body. The next attempt on that pack waits for the previous reader, and `download_blobs`
  waits for all readers, also after an error. `export` gives a file its name only once it is verified, dated and synced.
- **Cost:** see w3-write-error-at-close.md.
- **Test:** `backup/test_export_truncates_files_after_failover.py`.
