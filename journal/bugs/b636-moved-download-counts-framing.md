# B636: a moved chunked download is logged with its framing

- **Found by:** an independent test (a model).
- **Symptom:** the parts in the access log add up to a few bytes more than the body, or some kB for many ranges.
- **Cause:** `get_body_end` at the origin that takes over subtracts only close_notify.
- **Fix:** the home counts the first `body_length` bytes of the framed body, so the next origin must subtract all of the framing. A descriptor has only the remaining parts,
  so its `log_prefix` now carries `framing_length`. Release 0.5.0 ignores that member.
- **Cost:** about 20 bytes in the descriptor of a chunked response.
- **Test:** `scripts/test-regressions B636`.
