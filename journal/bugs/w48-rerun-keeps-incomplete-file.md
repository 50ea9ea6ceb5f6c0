# W48: After a cut, a second run of curl or lftp exits with 0 and keeps the incomplete file (a limit)

- **Found by:** the consumers tester (a model). Release 0.3.0 and nginx give the same result. The first run fails, as it must.
- **Cause:** `curl -z FILE` sends the partial file's time, gets 200 with the whole file, and discards it because `Last-Modified` is earlier.
  `curl --etag-save` stores the tag before the body. `lftp mirror --use-pget-n` leaves a file of full size, and requests no content again.
- **`curl -z`:** fixed by [W51's](w51-renamed-curl.md) rule, which omits `Last-Modified`. It was first rejected for its cost: curl completes the file, but
  never learns the date, and downloads it at every run.
- **Fixed part:** without a saved tag, `curl --etag-compare` sends `If-None-Match: ""`. That request gets chunks, and the tag in a trailer,
  from which curl 7.88.1 and 8.23.0 save it. The cost is that this download has no `Content-Length`.
- **Rejected:** a trailer for an update too. That request equals one with `--header`, and a script's `%header{etag}` or `--include` would lose the tag.
- **Why no fix exists for the rest:** Each client sends the same requests with a complete copy as with an incomplete one, so a server can only disable
  their conditional downloads altogether.
- **Test:** `scripts/test-regressions W48`. The fixed part fails without the fix, and the others are expected to fail.
