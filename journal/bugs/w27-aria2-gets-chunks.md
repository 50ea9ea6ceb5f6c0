# W27: `aria2c --continue` kept a truncated file

- **Found by:** the packages tester (a model).
- **Symptom:** With a browser's `User-Agent` and a `Connection` field, it exited 0 after it had downloaded into a second file.
- **Cause:** W17's wider match took it for Java, and without `Content-Length` aria2 does not resume.
- **Fix:** A request with `Want-Digest`, or with aria2's `Accept`, resembles no library.
- **Cost:** None.
- **Test:** `scripts/test-regressions W27`, which fails without the fix.
