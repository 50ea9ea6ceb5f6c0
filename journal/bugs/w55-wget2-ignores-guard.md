# W55: `wget2 -c` exited with 0 after the resume guard's 412

- **Found by:** the downloads tester (a model). Release 0.3.0 fails too.
- **Symptom:** it kept a prefix of the old version on every run.
- **Cause:** wget2 1.99.1 sets no exit status for that code. A test server tried ten; only 401 and 404 made it fail, and after a 200 it also kept the prefix.
- **Fix:** wget2 gets the guard's message with 404.
- **Cost:** that status misdescribes the URL. It has `private`, or a configured `Cache-Control` would let a cache pass it on to other clients.
- **Twin:** wget2 with another `User-Agent` is recognized by its `Accept-Encoding`, which starts with `gzip, deflate, bzip2, xz, lzma`.
- **Second twin:** without that field, as through `splitkey proxy`, it is recognized by a browser's `Accept` before `User-Agent` and no `Sec-Fetch-Mode`.
  Another program with that order gets 404 in place of 412, and no length for `HEAD` at a guarded URL.
- **Test:** `W55`, which fails without the fix.
