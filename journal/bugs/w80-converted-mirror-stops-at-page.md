# W80: W79 returned for `wget -m -c -k -K`

- **Found by:** the closures tester (a model). It was a regression from the attempt at B87.
- **Symptom:** a rerun exited with 0 and kept a cut file.
- **Cause:** the converted page was longer than the original, got 304, and wget followed none of its links.
- **Fix:** that attempt is undone.
- **Cost:** B87 stays open.
- **Test:** `W80`, which fails without the fix.
