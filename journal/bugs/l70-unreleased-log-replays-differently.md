# L70: a log of an unreleased build can replay with another outcome

- **Found by:** the snapshots tester (a model). It is a side effect of L64's fix. Data of release 0.3.0 is not affected.
- **Symptom:** a build between 87ee4d5 and 44d79fd raised the catalog's format during an open publish, and refused it as in L64. A later build replayed that log, committed the publish, and lost two later ones.
- **Cause:** the entry that raises the format now rebuilds the open drafts, which that build did not.
- **Not fixed:** without the rebuild, origins that restart during an upgrade from 0.3.0 can diverge, and the property test of L64 fails. A separate command for it would leave that window open between the two entries.
- **Test:** none, because it needs an unreleased build.

Closed: only data of released builds is supported, and none of it is affected.
