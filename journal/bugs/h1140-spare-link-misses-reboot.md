# H1140: a spare link to a rebooted origin stayed dead for a minute

- **Found by:** an independent test (a model), before the release.
- **Symptom:** with 3 origins and 40 idle edges, both spare origins rebooted without a FIN, and the first was killed 22 s later. 16 edges reset their next client. On release 0.5.0, none did.
- **Cause:** above 32 edges, a [spare link](../idle-links.md) is pinged every 5 minutes instead of every 20 s. Until then only TCP's keep-alive met the new kernel's reset, and it began after 60 s.
- **Fix:** the edge's end of a relay link begins its keep-alive after 20 s.
- **Not chosen:** pinging all links when one closes. A client that arrives before the new handshakes end would still be reset.
- **Cost:** an origin's kernel answers one empty segment in 20 s for each spare link, instead of in 60 s. None of its threads wakes. The CPU time was not measured.
- **Test:** `scripts/test-regressions H1140`. Without the fix, the links are still missing 45 s after the reboot.
