# W25: the proxy ignored a site's port

- **Found** by the connectors tester (a model). Of two sites with one host name, the first answered for both.
- **Cause.** Only host names were compared.
- **Fix.** A port in the request must be the site's. Without one, or with 80, the site on port 443 is preferred.
- **Cost.** A request with a port that no site has gets 403.
- **Test.** `scripts/test-regressions W25`.
