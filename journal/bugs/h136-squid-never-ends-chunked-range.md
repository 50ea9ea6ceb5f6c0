# H136: a chunked 206 never ends behind an anonymous squid (open)

- **Found by:** the resumptions tester (a model). For curl it is a regression from W48's fix; release 0.3.0 has it for Python's clients.
- **Symptom:** behind squid 5.7 without `Via` and `X-Forwarded-For`, `curl -C - --etag-compare` without a saved tag gets every byte and then waits.
- **Cause:** that request gets its tag as a trailer, and squid omits the last chunk of a 206.
- **Not fixed:** telling this squid from curl by the order of its fields was not built. Similar rules caused W61, W63 and W69, and a tag in the head brings back W48's wrong answer.
- **Test:** `H136`.
