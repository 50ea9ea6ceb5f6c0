# L67: while an origin runs release 0.3.0, inner publishes expire the outer archive's history

- **Found by:** the generations tester (a model). Release 0.3.0 fails too.
- **Symptom:** that of [L59](l59-inner-publishes-expire-outer-archive.md), under an upgraded leader.
- **Cause:** catalog format 3 has no record of archives, so `/debian` stops being one when its last own publish expires.
- **Fix:** in format 3, the leader keeps the last own publish of each archive that still exists, narrowed to that archive. The root needs none, because its newest generations are retained whole.
- **Limits:** a leader of release 0.3.0 still expires that publish.
- **Cost:** at most one more generation for each archive, until every origin is upgraded.
- **Tests:** `L67`, which fails without the fix, and a row of `each_archive_keeps_its_own_history`.

Closed: origins before 0.4.0 [are refused](../supported-releases.md), and only they had what remained.
