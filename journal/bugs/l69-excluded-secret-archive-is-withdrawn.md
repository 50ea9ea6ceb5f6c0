# L69: `--delete` withdrew an excluded archive with a secret's name

- **Found by:** the snapshots tester (a model). X49's fix brought it back; release 0.3.0 fails too.
- **Symptom:** a job at `/` with `--delete --exclude /project/.git` removed the archive that another had published at that prefix.
- **Cause:** an inner archive's secret was spared only if its siblings were excluded too, and this one was the archive's root.
- **Fix:** an excluded path that is itself an archive is spared.
- **Cost:** none.
- **Test:** `L69`, which fails without the fix.
