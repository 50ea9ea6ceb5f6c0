# W44: `get` to a descriptor joined two versions

- **Found by:** the budgets tester (a model).
- **Symptom:** a second download to `/proc/PID/fd/N` followed the first, and one to `/dev/fd/N` left the longer file's tail.
- **Cause:** W39's fix appended to every other process's file, and no descriptor's file was ever truncated.
- **Fix:** `get` appends only if the descriptor has `O_APPEND`. Otherwise it truncates the file after the final byte, so a 404 still changes
  nothing. Another process's file is written from offset 0, as curl does.
- **Rejected:** appending if the other process's offset is above 0. It is, once that process has read the first version.
- **Cost:** none.
- **Test:** `W44`, which fails without the fix.
