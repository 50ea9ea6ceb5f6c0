# B79: each publish waits 3 s for an origin that is cut off from the leader

- **Found by:** the generations tester (a model). No release has the bug.
- **Symptom:** a publish of one byte through the other follower takes 3.07 s instead of 0.07 s.
- **Cause:** since [L55's fix](l55-publish-ignores-loss-known-to-one-peer.md), it reads each responsive origin's report of lost files. That origin first waits for a generation that it does not get.
- **Fix:** this one request names generation 0, so each origin reports for the generation that it has. The reports are only candidates: the asking origin checks its own disk,
  and drops blobs that it no longer retains. Repair and membership changes still name their generation.
- **Cost:** a pass over the retained blobs when a publish finds a new loss. An origin reports nothing of a generation that it has not applied yet.
- **Test:** `B79`, which fails without the fix.
