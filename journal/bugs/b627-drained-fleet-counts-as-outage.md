# B627: a drained fleet is reported as an outage

- **Found by:** an independent test (a model).
- **Symptom:** with every edge drained, `status` says "Clients cannot download" and `doctor` fails, while all requests get 200.
- **Cause:** a drained edge has the state of one that is stopping, and the checks accept only `up`.
- **Fix:** the status takes the roster before it looks for problems. A live edge that the site has drained accepts clients, unless a DNS server's probes of it fail. If only such edges are left, the problem is the warning `only_drained_edges`. The tables say `drained`; the JSON `state` stays `draining`.
- **Cost:** B1410.
- **Test:** `scripts/test-regressions B627`.
