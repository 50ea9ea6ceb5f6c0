# H646: under a rate rule, a resumption reports a changed file (open)

- **Found by:** an independent test (a model).
- **Symptom:** when an edge died near the end of a paced download, the proxy reset its client and `get --output -` exited with 6, although the file was unchanged.
- **Cause:** the site chooses a manifest or a plain body for each request, and `client/src/body.rs` takes a change of kind for a change of version.
- **Untried remedy:** resume by strong tag and remaining range, whatever the kind.
- **Test:** `scripts/test-regressions H646`, an expected failure.
