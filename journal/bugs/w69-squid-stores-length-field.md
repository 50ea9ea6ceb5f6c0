# W69: an anonymizing squid passed W54's field on to wget

- **Found by:** the validators tester (a model). No release has the bug.
- **Symptom:** as in W57, wget with default options saved HTTP framing as its second file, and exited with 0.
- **Cause:** W54's second fix took every request with wget's order of fields for wget's. Without `Via`, `X-Forwarded-For` and `Cache-Control`,
  squid's request has that order, so it stored a chunked 200 with `Content-Range`.
- **Fix:** that fix is undone. No rule separates the two: wget 1.20 with `Connection: keep-alive` sends the same bytes as squid.
- **Rejected:** `private`, which would not protect the wget whose request squid forwards.
- **Cost:** the remainder of W54 is open again. It needs a cut and unusual options; this bug affected a default wget without a cut.
- **Test:** `W69`, which fails without the fix.
