# H647: `get` and `proxy` try silent addresses one at a time

- **Found by:** an independent test (a model).
- **Symptom:** on a network that drops IPv6, each IPv6 address costs 8 s, and pacman fails through the proxy after two. curl needs under 1 s.
- **Cause:** the client shuffles both families together and connects to one address at a time.
- **Fix:** the next address starts when TCP's handshake has taken 250 ms or TLS's 2 s, and the first session wins. The addresses that it overtook are tried last for 5 minutes.
- **Rejected:** 250 ms for both handshakes together would double the origins' handshakes for clients that are 125 ms away. Alternating the families saves at most 1 s with the four addresses of each that DNS gives.
- **Cost:** a further handshake whenever one takes over 2 s. A round of silent addresses takes about 8 s in all, so the retries end sooner.
- **Test:** `scripts/test-regressions H647`.
