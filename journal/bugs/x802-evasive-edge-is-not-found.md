# X802: an edge that recognizes probes can cut downloads unnoticed (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** an edge that serves the DNS server's tests and reports false credits stays in DNS. Cuts in digest mode are never seen.
- **Cause:** the origins' evidence comes from the edge itself, and they take no part in a digest read.
- **Untried remedy:** test downloads from other addresses, and reports from `get` and `proxy`.
- **Test:** none. It needs a modified edge.
