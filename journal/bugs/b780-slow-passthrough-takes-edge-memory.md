# B780: a slow `passthrough` download takes 0.8 MiB or more at its edge (open)

- **Found by:** the check of [X617](x617-queued-fills-keep-segments.md)'s fix in each mode.
- **Symptom:** 1,000 paused downloads add 800 MiB to an edge, outside `cache.memory_size`. The target for a slow download is 48 KiB.
- **Cause:** the edge buffers whatever the origin's window allows (`connection/body.rs`). That window is at least 512 KiB, and grows to 4 MiB with the bytes
  that the client has read, not with its rate. Only the passthrough budgets bound the total.
- **Untried:** a window of about a second at the client's recent rate. The edge must then send credits sooner, or a distant client's first second gets slower.
- **Test:** `B780 --manual`, expected to fail.
