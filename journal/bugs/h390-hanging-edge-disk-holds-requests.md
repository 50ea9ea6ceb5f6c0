# H390: an edge's hanging disk holds its requests

- **Symptom:** at 10,600 requests a second on four edges, one edge's disk hung. 427 requests had not ended after the run, and 164 handshakes were reset. With 200 ms for each read, 129 had not ended.
  DNS left the edge after 3 s, and later requests were not affected.
- **Causes:** the relay thread's `RWF_NOWAIT` read submits read-ahead, which waits for the disk's full queue: its kernel stack was in `blk_mq_get_tag`. All of that worker's connections then wait.
  And a queue of reads that advanced had no deadline, however slowly it did. A wrong guess was that reads have no deadline at all: four concurrent requests were served after about 3 s, by fills.
- **Fix:** the origin's [`cachestat` check](../disk-deadlines.md#edges) precedes each such read. A read for which a client has waited 3 s leaves the queue and is filled; read-ahead and prefetch still wait.
- **Test:** `H390` with a hanging and with a slow disk. In both, 400 of 400 requests timed out after 20 s.

## Still open

A cached page's read-ahead can still block an edge's relay thread on a hanging disk ([what remains](../disk-deadlines.md#what-remains)). It has no test.
