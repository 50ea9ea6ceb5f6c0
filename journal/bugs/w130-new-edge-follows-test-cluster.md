# W130: an edge without a record follows a test cluster that answers first (open)

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** a removed machine that `edge.toml` still lists runs `bootstrap --first`. An edge with an empty disk hears it first, and serves its content until the record is deleted. Release 0.4.0 moved to the cluster that had most of the listed origins.
- **Cause:** trust on first use. Neither cluster replaces the other, and the edge has nothing that names the site.
- **Rejected:** preferring the cluster with more listed origins for some seconds. It always picks the test cluster when the site has shrunk to a minority of the list, which was W7.
- **Remedy not built:** `enroll` and `edge join` write the cluster's ID into the configuration. `enroll` must also work before any origin runs.
- **Test:** `W130`, which is expected to fail.
