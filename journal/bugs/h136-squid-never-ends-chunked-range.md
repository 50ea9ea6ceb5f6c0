# H136: a chunked 206 never ends behind an anonymous squid

- **Found by:** the resumptions tester (a model). For curl it is a regression from W48's fix; release 0.3.0 has it for Python's clients.
- **Symptom:** behind squid 5.7 without `Via` and `X-Forwarded-For`, `curl -C - --etag-compare` without a saved tag gets every byte and then waits.
- **Cause:** that request gets its tag as a trailer, and squid omits the last chunk of a 206.
- **Fix:** behind that squid ([W72](w72-squid-hides-truncation.md)), a range gets `Content-Length`. The response to an empty tag has no `ETag`, so W48 does not return.
- **Cost:** Python can miss a cut of such a range, as with nginx. Before, none ever ended.
- **Test:** `H136`.

## Still open

`test_unrecognized_squid.py` is the expected failure for a squid that also removes `Cache-Control`.
