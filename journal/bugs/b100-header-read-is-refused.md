# B100: a read of a file's header got 412

- **Found by:** an independent test.
- **Cause:** the resume guard refused ranges that cannot be resumptions.
- **Fix and cost:** see [Recognizing a client once](../client-capabilities.md#ranges-that-are-no-resumption).
- **Test:** `tests/regressions/clients/test_header_read_is_refused.py`.
