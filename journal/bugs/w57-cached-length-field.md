# W57: an nginx cache passed W54's field on to wget

- **Found by:** the fields tester (a model).
- **Symptom:** wget with default options saved HTTP framing in its second file. No release has the bug.
- **Cause:** the cache stored a chunked 200's `Content-Range`, and served it on persistent connections.
- **Wrong guess:** that [W56's fix](w56-wget-saves-last-chunk.md) covers it. By default, nginx closes its upstream connections.
- **Fix:** only a request with wget's order of fields, and no proxy's field, gets it. nginx moves or removes `Connection`.
- **Test:** `W57`, which fails without the fix.
