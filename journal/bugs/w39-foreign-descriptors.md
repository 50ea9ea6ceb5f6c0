# W39: `get` wrote into a descriptor of its own

- **Found by:** the answers tester (a model).
- **Symptom:** `--output /dev/fd/6` exited 0 although the caller had passed no such descriptor. A non-blocking pipe failed after 64
  KiB, and a 404 emptied a file behind the parent's descriptor.
- **Cause:** W34's fix duplicated every descriptor, and truncated the files of other processes.
- **Fix:** Only a regular file's descriptor is duplicated, or appended to if it is another process's. Anything else is opened by its
  path, as in 0.3.0.
- **Cost:** None.
- **Test:** `scripts/test-regressions W39`, which fails without the fix.
