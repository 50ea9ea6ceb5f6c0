# H135: a publish cuts a slowly read multipart response of `proxy`

- **Found by:** the buffers tester (a model), from a developer's lead. Release 0.3.0 fails with larger ranges.
- **Symptom:** read at 8 kB/s, a response with ranges of 2 MiB and 1 MiB ends after the first if the file was replaced.
- **Cause:** the proxy requests a range once the previous one is consumed. The edge closes the idle connection after 120 s, and an old token is valid only on that connection.
- **Fix:** 45 s after a range's request, the proxy reads its rest into memory, if that is at most 32 MiB, and requests the next (`proxy/range_read_ahead.rs`). With a longer rest, the edge is still writing.
- **Rejected:** a spare connection that keeps the token alive saves only one slow range. Pipelining all reads needs a client other than hyper, and an edge's restart would reset a connection with unread requests.
- **Cost:** a task for each multipart response, and up to half of the 256 MiB for slow readers. Beyond that limit, the response has to resume.
- **Test:** `H135`. A restart of the edge can still cut the response ([H1382](h1382-edge-restart-cuts-slow-multipart-response.md)).
