# B780: a slow `passthrough` download took 0.8 MiB or more at its edge

- **Found by:** the check of [X617](x617-queued-fills-keep-segments.md)'s fix in each mode.
- **Symptom:** 1,000 paused downloads added 800 MiB to an edge, outside `cache.memory_size`.
- **Cause:** the edge buffers whatever the origin's window allows (`connection/body.rs`). That was 512 KiB to 4 MiB for each body, and charged to nobody.
- **Fix:** 128 KiB are free, which is the least for which an edge sends a credit at once. The rest is charged to the client's prefix and edge in a budget of 32 MiB, until it is drained.
  That alone left the edge at 487 MiB, because its buffers doubled. A backlog is now kept in blocks of 32 KiB, and the edge peaks at 341 to 351 MiB, from about 47.
  Growing one buffer by a quarter at a time gave 315 to 383 MiB, since it keeps the capacity of its longest window. One allocation for each frame gave 343 to 363.
  Failures of the case with 415 to 452 MiB were its own: it counted an executable on a tmpfs as 70 MiB of the edge's memory.
  The same cold start peaks at 284 MiB in `split` mode and 300 in digest mode, with a memory tier of 128 MiB and a limit of 398.
- **Rejected:** a window of a second at the client's rate. A download that stalls after a fast start would keep 4 MiB.
- **Cost:** while about 80 or more slow downloads hold the budget, another advances by 128 to 192 KiB in each round trip between its edge and its origin.
  Over a round trip of 100 ms, 24 MiB took 1.4 s alone, 2 s beside 30 slow readers, 4.3 s beside 40 stalled ones and 19 s beside 200. Release 0.5.0 took 1.5 s in each case.
- **Test:** `scripts/test-regressions B780`.
