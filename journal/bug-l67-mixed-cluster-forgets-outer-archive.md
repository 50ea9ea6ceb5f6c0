# L67: while an origin runs release 0.3.0, inner publishes expire the outer archive's history (open)

- **Found by:** the generations tester (a model). Release 0.3.0 fails too.
- **Symptom:** that of [L59](bug-l59-inner-publishes-expire-outer-archive.md), under an upgraded leader.
- **Cause:** catalog format 3 has no record of archives, so `/debian` stops being one when its last own publish expires.
- **Considered, not tried:** keeping that publish below format 4. A leader of release 0.3.0 would still expire it.
- **Test:** `cases/l67.txt`, an expected failure.
