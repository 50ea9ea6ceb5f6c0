# H1493: a full proxy takes a slow reader for a paused one (open)

- **Found by:** a tester of fixes (a model). It came with the fix of [H200](h200-shared-proxy-connections.md); 0.5.0 lets the other address wait.
- **Symptom:** at `max_connections`, a steady reader of 5 kB/s was reset for another address's request. So was one of 20 kB/s that had first read 40 MiB quickly, but not one of 100 kB/s. Only an address above an equal share is affected.
- **Cause:** the reader's kernel reopens its window only when a large part of its buffer is free. Until then, its socket looks like that of a paused reader.
- **Tried:** nothing. A longer limit than 10 s lowers these rates in proportion, and makes the other address wait as much longer.
- **Test:** `scripts/test-regressions --manual H1493`, an expected failure.
