# H82: an audit that deleted many blobs starved replication

- **Found by:** the schedules tester (a model), in a run of the fault suite.
- **Symptom:** a ready origin answered 503 for a confirmed file until its audit ended.
- **Cause:** the audit locks a mutex for each removal, and every pull needs it. parking_lot 0.13 does not hand a mutex to a waiting thread by itself.
- **Fix:** that mutex is unlocked fairly, and so is the one of the packs in the loops that list and erase them.
- **Cost:** an audit is slower while blobs arrive.
- **Test:** `H82`.
