# H150: Emacs could not connect

- **Found by:** an independent test.
- **Cause:** it rejected the selected suite, ECDSA with CBC.
- **Fix and cost:** see [Recognizing a client once](../client-capabilities.md#emacs).
- **Test:** `tests/regressions/clients/test_emacs_refuses_ecdsa_cbc_suite.py`.
