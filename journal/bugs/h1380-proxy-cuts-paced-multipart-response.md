# H1380: the proxy did not resume a paced multipart response

- **Found by:** an independent test (a model), as a lead.
- **Symptom:** under a `bytes_per_second` rule, one cut reset a response with several ranges, although the file was unchanged.
- **Cause:** a body without a manifest was resumed only if it was one range with a `Content-Length`.
- **Fix:** a multipart body is requested again and continued at its own offset, if the tag, the boundary and the length are the same. Origins use no chunks in digest mode ([B716](b716-rate-rule-removes-etag-at-proxy.md)).
- **Cost:** a paced multipart body is sent again up to that offset ([B1381](b1381-multipart-resumption-is-charged-again.md)).
- **Test:** `scripts/test-regressions H1380`.
