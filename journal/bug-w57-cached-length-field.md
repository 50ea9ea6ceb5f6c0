# W57: an nginx cache passed W54's field on to wget

- **Found by:** the fields tester (a model).
- **Symptom:** wget with default options saved HTTP framing in its second file. No release has the bug.
- **Cause:** the cache stored a chunked 200's `Content-Range`, and served it on persistent connections.
- **Fix:** that of [W56](bug-w56-wget-saves-last-chunk.md): the cache's own connection is persistent, so it does not get the field.
- **Test:** `cases/w57.txt`, which fails without the fix.
