# W53: through `splitkey proxy`, `wget -N --user-agent` kept a truncated file

- **Found by:** the downloads tester (a model). Release 0.3.0 fails too.
- **Symptom:** [W32](w32-wget-with-other-agent.md) remained in digest mode.
- **Cause:** the proxy drops and reorders the fields by which the origin recognizes wget.
- **Fix:** it applies the origin's test of their order, and reports a match in `Splitkey-Wget`.
- **Rejected:** forwarding `Connection`, which would act on the proxy's own session; rewriting `User-Agent`, which the access log records.
- **Cost:** W24's applies to those requests too. It needs both a new proxy and a new origin.
- **Test:** `W53`, which fails without the fix.
