# B10: the status gave false figures

**Found by:** the status tester (a model).

**Symptom:** An outage was charted as full throughput, and reported for a minute after its end. The last minute's figures fell
after a rolling restart. An origin that started without a quorum called running edges down.

**Cause:** Each origin's mean counted for the whole minute, however few seconds it had sampled, and the maximum of the origins'
delivered bytes counted a heartbeat in two minutes. The verdict used only the last minute's sums, which a restart lost. No
heartbeat was taken for a dead edge.

**Fix:** Means are weighted by their sampled seconds, and delivered bytes are averaged over the origins that saw most of the
fleet. Refusals that have ended in the last 10 s are a warning. The last minute's samples are saved. Without a quorum and any
heartbeat, edges are `unknown` and no rates are recorded.

**Rejected or left:** `file_count` includes taken-down paths, as `ls` does; the manual now says so. An unreachable origin's
requests are missing from the last minute, though not from `history`.

**Cost:** One more small file is written every 10 s.

**Test:** `scripts/test-regressions B10`, and a test in `crates/admin-api/src/history.rs`.
