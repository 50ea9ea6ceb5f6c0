# H647: `get` and `proxy` try silent addresses one at a time (open)

- **Found by:** an independent test (a model).
- **Symptom:** on a network that drops IPv6, each IPv6 address costs 8 s, and pacman fails through the proxy after two. curl needs under 1 s.
- **Cause:** the client shuffles both families together and connects to one address at a time.
- **Untried remedy:** race the addresses, as RFC 8305 describes.
- **Test:** `scripts/test-regressions H647`, an expected failure.
