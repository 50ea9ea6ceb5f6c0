# B17: the proxy lost libtorrent's exemption

- **Found by** the clients tester (a model). Requests with only `Host` and `Range` got 412 through the proxy.
- **Cause.** The site remembers the exemption by connection. The proxy pools its sessions, and added its own `User-Agent`.
- **Fix.** Such a request gets the `User-Agent` of its local connection's previous one. There is no cost.
- **Test.** `tests/regressions/digest_mode/test_proxy_loses_web_seed_exemption.py`.
