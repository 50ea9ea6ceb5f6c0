# W58: after a resumption, wget saved framing in its next file

- **Found by:** the fields tester (a model).
- **Symptom:** wget 1.20 with its own `User-Agent` exited with 0 and a corrupt file.
- **Cause:** it stops reading a chunked 206 at the length in `Content-Range`, and reuses the connection.
- **Fix:** that of [W56](w56-wget-saves-last-chunk.md), with its limit: such a connection closes.
- **Test:** `W58`, which fails without the fix.
