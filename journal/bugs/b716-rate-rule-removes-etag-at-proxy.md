# B716: under a rate rule, `curl --etag-compare` gets no tag through `proxy`

- **Found by:** an independent test (a model).
- **Symptom:** With the manual's rule of 10 MB/s, curl saved no tag for a file of 30 MiB, so every run downloaded it again. One cut of the proxy's connection failed the download, although the file was unchanged and a request without the condition resumed.
- **Cause:** `try_start_response` (crates/origin/src/connection/requests.rs) moves the trailer to the head only if the body is a manifest's. A paced body goes to the proxy in chunks with `ETag` as a trailer, which it drops, so it has neither tag nor length. By reading, any chunked body in digest mode cannot resume, such as a listing for urllib3 1.
- **Fix:** an origin sends no body in chunks in digest mode, so each has its length and tag in the head. The proxy frames the body for its own client.
- **Cost:** none.
- **Test:** `scripts/test-regressions B716`.
