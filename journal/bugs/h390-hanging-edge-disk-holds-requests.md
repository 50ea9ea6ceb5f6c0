# H390: an edge's hanging disk holds its requests (open)

- **Symptom:** at 10,600 requests a second on four edges, one edge's disk hung. 427 requests had not ended after the run, and 164 handshakes were reset. With 200 ms for each read, 129 had not ended.
  DNS left the edge after 3 s, and later requests were not affected.
- **Cause, by reading:** an edge's reads have no deadline, and its relay threads use `RWF_NOWAIT`, which can wait for a full queue. Not traced.
- **Remedy not built:** the origin's [disk deadlines](../disk-deadlines.md), with a fill as the diversion.
- **Test:** none. `experiments/slow-origins/scenario.py hanging-disk --edge-faults --origins 4` shows it.
