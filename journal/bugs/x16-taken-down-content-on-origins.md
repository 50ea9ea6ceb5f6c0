# X16: taken-down content stayed on origins

**Found by** the storage, operations and history testers (models). The renewals were a known limit.

| Symptom | Cause | Fix |
|---|---|---|
| Origins stored it again | A fill's failed read started a repair, and each takedown was deleted only once | Repair skips it, and after any commit to the store the takedowns are checked again |
| An edge renewed its lease for ever | It still counted as published, so each renewal was a new grant | A blob is unpublished from its takedown |
| It stayed for an hour after `restart` | Saved pins had a fixed expiry | Such a pin ends once no replaced process runs, which a lock on the file shows. The lease that a restart gives a descriptor's blob ends too |

For an edge that keeps it by reading, see [X15](x15-replication-permits-fill.md).

**The remainder.** A blob that was being read at the restart stayed until the replaced process exited, even if that response ended sooner. That process now
locks one byte of the file for each blob that it still reads, and unlocks the whole file after the 15 s in which it can start responses. Locks need no disk space,
last through a pause and end with their process, which reports to the successor would not. A replaced process of 0.4.0 still locks the whole file.

**Cost.** The takedown comes before a download: one whose origin process was replaced and has exited is cut if its edge lacks the rest.

**Tests.** `scripts/test-regressions X16`. The case of the renewals once timed out on a busy machine, and was not in CI. It then moved the
origin's clocks with libfaketime, which takes a mutex and reads a file in every `clock_gettime`, and whose deadlock its docstring already named.
184 further runs, 160 of them 20 at a time on four cores, did not repeat the timeout, so that cause is not confirmed.
The case now uses the tests' own clock library, which takes no lock and also corrects the deadlines of timed waits. It reports the deletion after
60.5 minutes, after 5.5 with `--control`, and none within 90 on release 0.2.0.
