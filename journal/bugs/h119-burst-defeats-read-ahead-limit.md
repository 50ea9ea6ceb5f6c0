# H119: apt times out through the proxy on a slow link with a token bucket

- **Found by:** the pipelines tester (a model), after the fix of [H109](h109-proxy-read-ahead.md). Release 0.3.0 fails alike.
- **Symptom:** at 128 kbit/s after a burst of 256 KiB, apt has 2 or 3 failed attempts and 205 kB after 100 s. Without the proxy it has none, and 1,843 kB.
- **Cause:** `record_first_chunk` takes one fast chunk's rate for the link's, and the proxy reads all bodies at once. A body that has started is never paused or dropped.
- **Fix:** once the current body has taken 16 s for a group, the window shrinks to one body. The unfinished bodies of 16 KiB or more outside it are closed, and requested again at their turn. apt now has no failed attempt, and 1,499 kB.
- **Rejected by reading:** a paused body goes on filling its socket's buffer, and a window that grows by one body per sample fails after a longer burst.
- **Cost:** after such a gap, whatever its cause, the bytes that those bodies had buffered are downloaded again, on new sessions.
- **Test:** `H119`. It also passed with a burst of 2 MiB and files of 900 KiB.

The buffers tester (a model) measured the cost with apt: 137 s instead of 118 s on a link of 1 Mbit/s that nearly stops for 18 s, and about 7% longer at 512 kbit/s with a burst of 1 MiB.
