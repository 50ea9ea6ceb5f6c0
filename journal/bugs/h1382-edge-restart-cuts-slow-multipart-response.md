# H1382: a publish and an edge's restart together cut a slowly read multipart response of `proxy` (open)

- **Found by:** the buffers tester (a model), with [H135](h135-publish-cuts-multipart-response.md).
- **Symptom:** the file is replaced, and the edge restarts over 60 s after the response began. The response ends with the range that was requested last.
- **Cause:** the restart closes the only connection on which the token is still valid, and origins give no token for a replaced version.
- **Tried:** H135's earlier requests help only within the token's 60 s. A fix needs a way to renew a token.
- **Test:** `scripts/test-regressions H1382`, an expected failure.
