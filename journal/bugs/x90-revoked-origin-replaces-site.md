# X90: a revoked origin could take edges from the site for good

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** an origin was removed and revoked, and its machine ran `bootstrap --replace-site`. An edge that restarted and heard it first stored its identity, and from then on served its content and refused the site.
- **Cause:** an edge kept revocations only in memory, and asks only followed origins for them. One early report ended those polls before the site had answered. In release 0.4.0 the site's list arrived anyway.
- **Fix:** the cluster's report lists the revoked origins, the record stores them, and they are never polled. A replacement on another origin brings its own list, so a new site may use the names again.
- **Rejected:** asking refused clusters for revocations too. A test cluster could then revoke the site's origins (W7).
- **Test:** `X90`, which fails without the fix. [X92](x92-unheard-revocation.md) is what remains.
