# W52: `wget -N` with another agent and `Connection: close` kept a truncated file

- **Found by:** the scopes tester (a model). Release 0.3.0 passes.
- **Cause:** its fields resemble urllib's (W41, W46), so it got chunks. Without a length, a second run compares only the dates.
- **Failed attempt:** giving `Content-Length` to wget's order of fields. The guess that urllib cannot send that order was wrong: it passes on a
  program's fields as they are, and appends `Connection: close`. It also left wget's first request [without a length](w54-wget-accepts-incomplete-chunk.md).
- **Fix:** W54's `Content-Range`, which wget also compares with its copy's size. It replaces W50's rule.
- **Twin:** W24's rule recognized wget by values, all of which its options can replace. It now also goes by the order of the names:
  `If-Modified-Since`, any `Range` and `User-Agent`, `Accept`, `Accept-Encoding`, `Connection`.
- **Cost:** W24's applies to other clients with that order.
- **Tests:** `W52`, and the case with `--user-agent` in `W24`, which fail without the fix.
