# H1301: an idle edge resets its first client after its origins' reboot

- **Found by:** an independent test (a model).
- **Symptom:** all origins lost their sockets without a FIN, and started again. From 4 to 13 s after they were ready, each idle edge reset its first client, and served the next one 50 ms later. Release 0.5.0 does the same.
- **Cause:** an idle link is pinged every 20 s, so until then only a client's handshake meets the new kernel's reset. The edge then loses all links, and resets the client instead of waiting for the new ones.
- **Fix:** if a link that was accepting connections closes, its unanswered clients that no other link takes wait up to 1 s for a new link.
- **Cost:** when the last origin really dies, those clients are reset 1 s later. Clients that arrive while there is no link are still reset at once.
- **Test:** `scripts/test-regressions H1301`.
