# H119: apt times out through the proxy on a slow link with a token bucket

- **Found by:** the pipelines tester (a model), after the fix of [H109](bug-h109-proxy-read-ahead.md). Release 0.3.0 fails alike.
- **Symptom:** at 128 kbit/s after a burst of 256 KiB, apt has 2 or 3 failed attempts and 205 kB after 100 s. Without the proxy it has none, and 1,843 kB.
- **Cause:** `record_first_chunk` takes one fast chunk's rate for the link's, and the proxy reads all bodies at once. A body that has started is never paused or dropped.
- **Status:** open; no fix has been attempted. The proxy could drop the bodies read ahead once the current one has had no group for 8 s, or widen its window by one body per sample.
- **Test:** `cases/h119.txt`, expected to fail.
