# B780: a slow `passthrough` download took 0.8 MiB or more at its edge

- **Found by:** the check of [X617](x617-queued-fills-keep-segments.md)'s fix in each mode.
- **Symptom:** 1,000 paused downloads added 800 MiB to an edge, outside `cache.memory_size`.
- **Cause:** the edge buffers whatever the origin's window allows (`connection/body.rs`). That was 512 KiB to 4 MiB for each body, and charged to nobody.
- **Fix:** 128 KiB are free, which is the least for which an edge sends a credit at once. The rest is charged to the client's prefix and edge in a budget of 32 MiB, until it is drained.
  That alone left the edge at 487 MiB, because its buffers doubled. Up to 640 KiB they now grow by a quarter, and it peaks at 337 to 361 MiB, from about 47.
  Growing all buffers so cost the edge a third more CPU time for a client at 100 MB/s, and stopping at 256 KiB left 365 to 399 MiB.
  The same cold start peaks at 284 MiB in `split` mode and 300 in digest mode, with a memory tier of 128 MiB and a limit of 398.
- **Rejected:** a window of a second at the client's rate. A download that stalls after a fast start would keep 4 MiB.
- **Cost:** while about 80 or more slow downloads hold the budget, another advances by 128 to 192 KiB in each round trip between its edge and its origin.
- **Test:** `scripts/test-regressions B780`.
