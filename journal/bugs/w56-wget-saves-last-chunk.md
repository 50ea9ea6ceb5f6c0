# W56: wget saved HTTP framing in every second file

- **Found by:** the fields tester (a model). No release has the bug.
- **Symptom:** without a fault, wget 1.20.3 with `--user-agent` exited with 0, and its second file began with the first one's last chunk.
- **Cause:** with [W54's](w54-wget-accepts-incomplete-chunk.md) `Content-Range`, wget stops reading at that length and reuses the connection.
  That fix was tested with only one file a run.
- **Fix:** a 200 has the field only if its connection closes, and a recognized wget's connection closes whenever it gets chunks. That also covers a chunked 206.
- **Cost:** those requests, and Python's or Java's with wget's `User-Agent`, take a connection each.
- **Limit:** wget 1.20 with both its own `User-Agent` and its own `Connection: keep-alive` or `Accept-Encoding` was not recognized; W54's journal has the later fix.
- **Test:** `W56`, which fails without the fix.
