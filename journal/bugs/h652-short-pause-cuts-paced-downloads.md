# H652: a short pause of an origin cut paced downloads

- **Found by:** an independent test (a model).
- **Symptom:** under a rate rule, a pause of 3 s closed downloads that were 10 s old, which should wait for 5 minutes.
- **Cause:** the edge took 2 s without progress for the end of a response, and paced downloads wait longer than that between slices.
- **Fix:** the origin states where the response ends ([H626](h626-request-behind-multipart-hangs.md)), also in `passthrough` mode.
- **Test:** `scripts/test-regressions H652`.
