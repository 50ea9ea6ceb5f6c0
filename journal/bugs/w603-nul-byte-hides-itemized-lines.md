# W603: one NUL byte hides all lines of rsync's list

- **Found by:** an independent test (a model).
- **Symptom:** After zeros in the appended file, the publish changes nothing and exits with 0.
- **Cause:** NUL became the separator, and the one remaining line matched the start of a known message.
- **Fix:** rsync's output is always split into lines, and a NUL byte makes the publish compare the whole directory.
- **Cost:** None.
- **Test:** `scripts/test-regressions W603`.
