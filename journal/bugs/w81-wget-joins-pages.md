# W81: `wget -N -c` joined two pages of one name and date

- **Found by:** the closures tester (a model). It was a regression from W79's fix.
- **Symptom:** saving both into one directory appended the end of the second to the first.
- **Cause:** the second got 200 in place of 304, and wget skips as many bytes as its copy has.
- **Fix:** a range that starts inside a page with a matching date gets 304 again.
- **Cost:** wget follows no link of such a copy, as in release 0.3.0.
- **Test:** `W81`, which fails without the fix.
