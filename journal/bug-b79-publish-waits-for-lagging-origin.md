# B79: each publish waits 3 s for an origin that is cut off from the leader (open)

- **Found by:** the generations tester (a model). No release has the bug.
- **Symptom:** a publish of one byte through the other follower takes 3.07 s instead of 0.07 s.
- **Cause:** since [L55's fix](bug-l55-publish-ignores-loss-known-to-one-peer.md), it reads each responsive origin's report of lost files. That origin first waits for a generation that it does not get.
- **Considered, not tried:** a report for an earlier generation. Repair uses the same reports, and relies on their generation.
- **Test:** `cases/b79.txt`, an expected failure.
