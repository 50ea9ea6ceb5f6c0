# W13: the proxy took a directory for a site's name

- **Found by** the clients and follow-up testers (models). With one site, `/HOST/x` gave the site's `/x`. With several, the links of `/HOST` led into the first site.
- **Cause.** A first segment that named a site was always removed, and an empty rest was served as `/`.
- **Fix.** It is removed only with several sites, as the manual said, and `/HOST` redirects to `/HOST/`.
- **Rejected.** Trying the other path after a 404 would keep `/HOST/x` working with one site, but would serve another file once the directory is withdrawn.
- **Cost.** A tool that names the only site in its path must omit the name. `proxy_hides_an_edge_crash_from_dnf` did so, and now uses the plain path.
- **Test.** `scripts/test-regressions W13`.
