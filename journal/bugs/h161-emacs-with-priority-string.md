# H161: Emacs with `gnutls-algorithm-priority` rejected the origin's suite (partly open)

- **Found by:** an independent test (a model).
- **Cause:** Emacs is recognized by its padding, which comes from `%DUMBFW` in its default priority string. A user's string replaces that.
  Many configurations have `NORMAL:-VERS-TLS1.3`, a workaround for a bug of Emacs 26.
- **Fixed:** a ClientHello of GnuTLS without `supported_versions` counts like a padded one. apt and lftp offer TLS 1.3.
- **Cost:** if a system's policy disables TLS 1.3 for those, they get RSA, or `passthrough` without an RSA certificate.
- **Open:** with a string that keeps TLS 1.3, the ClientHello is apt's. The failure is visible, and `:%DUMBFW` ends it.
- **Test:** `tests/regressions/clients/test_emacs_refuses_ecdsa_cbc_suite.py`.
