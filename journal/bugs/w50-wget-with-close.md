# W50: `wget -N` with `Connection: close` kept a truncated file

- **Found by:** the archives tester (a model).
- **Symptom:** it got no `Content-Length`, so it compared only the dates.
- **Cause:** [W46's fix](w46-urllib-with-accept.md) took those fields for urllib's, and the first request is indeed the same.
- **Fix:** with `If-Modified-Since`, they count as wget's. Only that request needs the length.
- **Cost:** urllib with all of wget's fields and that condition gets the length too.
- **Replaced** by [W52's fix](w52-renamed-wget-with-close.md).
- **Test:** `W50`, which fails without the fix.
