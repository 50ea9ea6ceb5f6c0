# H646: under a rate rule, a resumption reports a changed file

- **Found by:** an independent test (a model).
- **Symptom:** when an edge died near the end of a paced download, the proxy reset its client and `get --output -` exited with 6, although the file was unchanged.
- **Cause:** the site chooses a manifest or a plain body for each request, and `client/src/body.rs` takes a change of kind for a change of version.
- **Fix:** `resumption.rs` has the only rule: ask for the remaining range, and continue if the strong tag, the end and the complete length agree. Either kind of body can skip to the offset.
  A 403 or 5xx at a resumption is reported as that status.
- **Cost:** none without a fault.
- **Test:** `scripts/test-regressions H646`.
