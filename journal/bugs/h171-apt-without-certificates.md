# H171: apt without CA certificates failed at the redirect to HTTPS, and exited with 0

- **Found by:** an independent test.
- **Fix and cost:** see [Clients that edges cannot serve](../passthrough-fairness.md#plain-http). A site without a plain server of its own still has the problem.
- **Test:** `H171`.

## Still open

`test_apt_without_certificates_exits_with_0.py` is the expected failure for a site without `plain_http`.
