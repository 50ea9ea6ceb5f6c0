# L940: a large interrupted publish stopped the periodic snapshot for a day

- **Found by:** a test of the fix of L611 (a model).
- **Symptom:** minutes after a confirmed publish, a page that it had replaced was lost and the origin restarted. Every path gave 503, as in [L770](l770-replay-needs-lost-page.md), whose window should be a minute.
- **Cause:** no periodic snapshot was written while the file had a publish of over two batches. An abandoned publish keeps its reservations, and so counted as one for 24 hours.
- **Fix:** the interval grows with the file instead: a minute, or one second for each MiB if that is longer.
- **Cost:** during a large publish, at most 1 MiB/s of further writes on average.
- **Test:** `L940`.
