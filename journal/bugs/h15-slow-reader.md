# H15: the edge reset clients that were still reading

**Found by:** the relay and scale testers (models).

**Symptom:** Clients that read steadily at under 4 kB/s were reset as timed out.

**Cause:** Only a write counted as progress, and the socket becomes writable only after up to 256 KiB have drained.

**Fix:** Each sweep asks a socket that has been blocked for a second for its unacknowledged length, and counts a change as
progress.

**Rejected or left:** The edge sees only what the client's kernel acknowledges. A client so slow that its receive window stays
closed for `relay.send_timeout` cannot be told from one that reads nothing.

**Cost:** At most one `ioctl` a second for each such connection.

**Test:** `scripts/test-regressions H15`, whose scripts fail on 0.3.0.
