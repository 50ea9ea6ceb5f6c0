# L5: damaged copies counted toward a majority

**Found by** the storage and follow-up testers (models). The truncated copy was a known limit.

**Symptom.** `origins remove` dropped the last good copy of a file. After a restart, a publish did not upload a file that was known to be corrupt.

| Cause | Fix |
|---|---|
| A listing of the store had only names | Listings check each file's size. Before a removal, each origin lists its store again |
| A packed blob counted toward a commit although its pack had been truncated since the last listing | The count checks the pack's size |
| Damage entered an origin's report only after its repair had failed, through a channel that drops entries | The store records it at the failed read, in a set that every report takes |
| Known corruption was only in memory | An empty marker in `blobs/corrupt/`, which earlier releases ignore |

A flipped bit that no request or scrub has read yet still counts: finding it means reading every blob before each removal.

**Cost.** One `stat` for each unpacked blob at a start, in each audit and at a removal. One new route between origins.

**Tests.** `L5`, `consensus/test_silent_member_may_hold_last_copy.py` for truncation under a running origin, and `store/tests/ownership.rs`.
