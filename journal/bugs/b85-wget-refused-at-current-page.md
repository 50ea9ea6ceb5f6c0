# B85: `wget -N -c` got 412 for a current page

- **Found by:** the surveys tester (a model). It was a regression from W79's fix, and was also numbered B86.
- **Symptom:** with a complete copy of an HTML file that had once been replaced, every rerun exited with 8.
- **Cause:** without its 304, the range at the end of the file met the resume guard.
- **Fix:** the response in place of the 304 ignores the range, as a listing's does.
- **Cost:** none beyond W79's.
- **Test:** `B85`, which fails without the fix.
