# H127: a rehearsal on a removed origin stopped the site

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** an origin was removed and deleted from every file, and its machine then rehearsed a restore. At the site's next recovery its origins showed as diverged and answered 503.
- **Cause:** a survey asked every origin that the file had listed when the process started. H10's fix had filtered only the list that a process reports.
- **Fix:** a survey ignores such an origin, unless it is a later member ([L68](l68-recovery-ignores-added-origin.md)). `origins list` still shows such an origin while it runs.
- **Failed attempt:** ignoring only a report with another cluster's log. A removed origin with its old disk names other removed origins, for which the recovery then waits.
- **Cost:** none.
- **Test:** `H127`, which fails without the fix.
