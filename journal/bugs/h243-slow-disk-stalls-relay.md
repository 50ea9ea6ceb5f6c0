# H243: a slow disk stalls the relay thread (open)

- **Symptom:** with a throttled or hanging disk and 4,000 requests a second for uncached files, 140 to 371 connections were cut in each run.
- **Cause:** the relay thread is silent for over 1.2 s. `RWF_NOWAIT` still submits reads, which can wait for a congested queue.
- **Tried:** `experiments/slow-origins/suspend-nonblocking-reads.patch` ends the cuts, but requests then wait 14 s. Lookups and loads need a deadline, and a read from a peer.
- **Test:** none. `experiments/slow-origins/scenario.py` shows it with `slow-disk --rate 4000 --origins 3`.
