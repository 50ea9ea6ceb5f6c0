# H243: a slow disk stalled the relay thread

- **Symptom:** with a throttled or hanging disk and 4,000 requests a second for uncached files, 140 to 371 connections were cut in each run.
- **Cause:** the relay thread was silent for over 1.2 s. `RWF_NOWAIT` still submits reads, which wait for a congested queue. Reads on other threads had no deadline.
- **Fix:** [disk deadlines](../disk-deadlines.md). The relay thread reads only what `cachestat` shows in the page cache, and a late read's task goes to another origin.
- **Test:** `H243`. Before the fix all 300 of its connections were cut.

## Still open

An origin waits for the disk of its bucket cache, its catalog or its logs, and before Linux 6.5 for any disk ([what remains](../disk-deadlines.md#what-remains)). `test_hanging_cache_disk_stalls_requests.py` shows the first as an expected failure.
