# H390: an edge's hanging disk holds its requests (open)

- **Symptom:** at 10,600 requests a second on four edges, one edge's disk hung. 427 requests had not ended after the run, and 164 handshakes were reset. With 200 ms for each read, 129 had not ended.
  DNS left the edge after 3 s, and later requests were not affected.
- **Cause:** the relay thread's `RWF_NOWAIT` read submits read-ahead, which waits for the disk's full queue: its kernel stack was in `blk_mq_get_tag`. All of that worker's connections then wait.
  A wrong guess was that reads have no deadline: four concurrent requests were served after about 3 s, by fills.
- **Remedy not built:** the origin's [`cachestat` check](../disk-deadlines.md#keeping-the-relay-thread-off-the-disk) before each such read.
- **Test:** `H390`, in which 400 of 400 requests time out after 20 s. `experiments/slow-origins/scenario.py hanging-disk --edge-faults --origins 4` shows it under load.
