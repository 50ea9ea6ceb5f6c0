# B1442: stalled `passthrough` downloads slow a distant one (open)

- **Found by:** an independent test (a model), before the release.
- **Symptom:** at a round trip of 100 ms, 24 MiB take 4.3 s beside 40 stalled readers and 19 s beside 200. Release 0.5.0 takes 1.5 s, and up to 6 MiB of the edge's memory for each reader.
- **Cause:** since [B780](b780-slow-passthrough-takes-edge-memory.md), windows beyond 128 KiB share 32 MiB at each origin, and a stalled reader keeps its part.
- **Untried remedy:** let a window grow only after its reader has drained the previous one within a few round trips.
- **Test:** none.
