# B636: a moved chunked download is logged with its framing (open)

- **Found by:** an independent test (a model).
- **Symptom:** the parts in the access log add up to a few bytes more than the body, or some kB for many ranges.
- **Cause:** `get_body_end` at the origin that takes over subtracts only close_notify.
- **Untried remedy:** subtract the chunk framing, as the home origin does.
- **Test:** `scripts/test-regressions B636`, an expected failure.
