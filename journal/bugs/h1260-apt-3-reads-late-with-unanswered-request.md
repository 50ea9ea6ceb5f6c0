# H1260: apt 3 fails a complete package if it reads late and a further request is unanswered (open)

- **Found by:** reading, with the fix of [H341](h341-apt-3-reads-late.md).
- **Symptom:** the origin dies with one of apt's requests unanswered, and apt leaves an earlier response unread for over 1 s. It then gets "unexpected eof while reading" with that response.
- **Cause:** apt repeats the request only after the FIN, and no TCP signal tells the edge that it has read its buffer.
- **Why it stays:** a longer delay would stall every apt that has read its buffer for as long, at each failure of an origin.
- **Test:** `scripts/test-regressions H1260`, an expected failure.
