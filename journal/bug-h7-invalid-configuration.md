# H7: `restart` left no origin process

**Found by:** the operations and monitoring testers (models).

**Symptom:** An invalid `http.content_types` passed `doctor`, and the successor failed after the handover. SIGINT during a
successor's checks took effect only after the handover.

**Cause:** Media types, cache limits and the placement were checked only at the start. The start did not poll the signals.

**Fix:** `ConfigFile::validate`, which `doctor`, `restart` and the start share, calls those checks. SIGINT and SIGTERM end a
successor during its checks, and an edge's during its standby.

**Rejected or left:** Still open: a successor that is killed or fails after the handover leaves no origin process, because the old
one cannot take its disk and vote back. Durations of millions of years still pass the checks and panic at the start.

**Cost:** None.

**Test:** tests/regressions/cases/h7.txt, whose scripts fail on 0.3.0.
