# T1403: H240's load repeated no request, but did not say so

- **Found by:** repeated runs of `H240 --packet-loss --after-verdict` on six busy cores, of which 3 in 48 had failed requests on reused connections.
- **Cause:** [H805](h805-drain-crosses-requests.md), which is open. While lost packets hold a link for 1 s, the draining origin takes its connections for idle, and closes those of clients that repeat requests.
- **Fix:** the load names itself as wget, which repeats none either. It still allows no failure, and passed 48 of 48 runs on those cores.
- **Test:** `scripts/test-regressions H240`.
