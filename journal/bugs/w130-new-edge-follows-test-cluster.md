# W130: an edge without a record follows a test cluster that answers first

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** a removed machine that `edge.toml` still lists runs `bootstrap --first`. An edge with an empty disk hears it first, and serves its content until the record is deleted. Release 0.4.0 moved to the cluster that had most of the listed origins.
- **Cause:** trust on first use. Neither cluster replaces the other, and the edge has nothing that names the site.
- **Rejected:** preferring the cluster with more listed origins for some seconds. It always picks the test cluster when the site has shrunk to a minority of the list, which was W7.
- **Rejected:** a key in `edge.toml`. Release 0.4.0 refuses unknown keys, existing edges would never get it, and `enroll` works without a network.
- **Fix:** a record beside the certificate stands in for a missing one. `bootstrap` writes the administrator's and `enroll` copies it, `edge join` gets it from the
  cluster that knew the token, and an edge writes its own once it follows a cluster.
- **What remained:** the first start of an edge that was enrolled before `bootstrap`, or from another directory; see [W606](w606-edge-without-record.md).
- **Test:** `W130`, for a lost disk and for a new edge.
