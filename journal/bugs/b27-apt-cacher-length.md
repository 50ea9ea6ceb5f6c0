# B27: apt-cacher-ng got no `Content-Length`

- **Found by:** the packages tester (a model).
- **Symptom:** It ignored ranges of uncached files, and fetched a file again after a cut.
- **Cause:** Its fields resemble Java's under W17's wider match.
- **Fix:** It is named among the clients that check the length, with Microsoft's BITS, which was not run.
- **Cost:** None.
- **Test:** `scripts/test-regressions B27`, which fails without the fix.
