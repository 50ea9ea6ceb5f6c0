# H7: `restart` left no origin process

**Found by:** the operations and monitoring testers (models).

**Symptom:** An invalid `http.content_types` passed `doctor`, and the successor failed after the handover. SIGINT during a
successor's checks took effect only after the handover.

**Cause:** Media types, cache limits and the placement were checked only at the start. The start did not poll the signals.

**Fix:** `ConfigFile::validate`, which `doctor`, `restart` and the start share, calls those checks. SIGINT and SIGTERM end a
successor during its checks, and an edge's during its standby.

Durations and cache sizes that panicked at the start are refused. The old process cannot take its disk and vote back, so if a
successor exits after the handover, it starts the node again as a service manager would.

**Rejected or left:** A second `--take-over` would be refused for lack of a quorum. Under systemd the old process starts nothing,
because systemd is then stopping the unit in order to start it again. A failure that repeats, such as a lost disk, still leaves no process.

**Cost:** None.

**Test:** `scripts/test-regressions H7`, whose scripts fail on 0.3.0.
