# L55: a publish ignored a loss that only one other origin knew of

- **Found by:** the uploads tester (a model), after the fix of [L52](bug-l52-publish-ignores-loss-known-to-peers.md).
- **Symptom:** files had vanished on every origin, and one origin had noticed. A publish through another exited with 0 and uploaded 1,000 of 1,500 files, or nothing for a single file.
- **Cause:** a publish reads the reports of the first majority, which need not include that origin.
- **Fix:** after a round of repair, an origin has each peer check its copies of the blobs that have newly failed to be repaired. Waiting for every report instead would delay each publish by 3 s while an origin is paused.
- **Cost:** one request to each peer for every 4,096 such blobs. A silent peer delays the next round by up to 3 s.
- **Limits:** the request is sent once, and not while more than 100,000 blobs are unrepaired. A peer that misses it learns of the loss at its next audit. A publish that begins before the round ends can still miss the loss. No case shows these.
- **Test:** `cases/l55.txt`.
