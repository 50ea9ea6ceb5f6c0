# X617: an edge keeps every filled segment in memory while clients wait for fills

- **Found by:** an independent test (a model).
- **Symptom:** with 40 cold downloads, an edge with a memory tier of 128 MiB grew by 1.1 GiB in 4 s.
- **Cause:** a fill whose priority rises is queued again. Its first entry stayed until the queue had drained, and owned the fetch with all 2 MiB of its content.
- **Fix:** the queue has weak references; the table of fetches is the only owner. That also covers raised prefetches and fills that a push has completed.
- **Result:** the edge grows by 165 MiB. A cold start with 1,000 concurrent downloads peaks at 285 MiB in `split` mode and 278 MiB in digest mode.
  In `passthrough` mode it reached 849 MiB, which is [B780](b780-slow-passthrough-takes-edge-memory.md).
- **Cost:** none.
- **Tests:** `X617`, with `--manual` for the 1,000 downloads.
