# L55: a publish ignored a loss that only one other origin knew of

- **Found by:** the uploads tester (a model), after the fix of [L52](l52-publish-ignores-loss-known-to-peers.md).
- **Symptom:** files had vanished on every origin, and one origin had noticed. A publish through another exited with 0 and uploaded 1,000 of 1,500 files, or nothing for a single file.
- **Cause:** a publish reads the reports of the first majority, which need not include that origin.
- **Fix:** a publish reads the report of every member that is not silent. After each round of repair, an origin also has each peer check its copies of the
  unrepaired blobs, however many, until that peer has acknowledged them. This covers reports that are too long to list, and an origin that is down at the publish.
- **First fix, replaced:** that notice alone, sent once and for at most 100,000 blobs. The notices tester (a model) lost it with a refused connection.
- **Cost:** a publish of a directory waits for the farthest origin: about 0.6 s for one that is not yet known to be silent, and 3 s for one whose disk hangs. Each peer gets one
  request for every 4,096 unrepaired blobs, also after an interrupted catch-up, and the origin keeps one more set of them in memory.
- **Limits:** a loss that no origin has noticed waits for a request or an audit. So does one that only a silent origin knows of. A loss of over 100,000 blobs
  counts once the notice and the round of repair that it starts have ended.
- **Rejected:** checking such a long list during the publish. An origin that catches up has one too, so every publish would examine millions of files.
- **Final fix:** all of the above is deleted. A publish now [counts the copies](../copy-counting.md) on the voters' disks, which ends the first three limits.
- **Tests:** the cases of L55. Those with `--refused`, and `test_publish_trusts_unexamined_copies.py`, fail on release 0.4.0.
