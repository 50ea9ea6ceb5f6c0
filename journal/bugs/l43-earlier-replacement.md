# L43: `backup` accepted a reverted site once its number had expired

- **Found by:** the archives tester (a model).
- **Symptom:** the scheduled backup erased the only copy of a file's latest version.
- **Cause:** nothing in the catalog identifies an expired generation, so `backup` inferred descent from the records of replaced paths.
- **First attempt:** it refused a site at which one of the backup's paths had an older node. A reverted site still passed once it had written each
  path that differed.
- **Fix:** the log already keeps the last index of every leader, and a leader's ID is random and ends with its process. The origin sends that history
  after the snapshot, and the backup stores it. Within one log, that proves or refutes descent exactly.
- **Without a proof:** `restore` starts a new log, and release 0.3.0 neither sends nor stores the history. If the generation has expired too, and the
  paths refute nothing, `backup` proceeds but keeps the previous catalog and its content.
- **Rejected:** refusing those cases would stop the weekly backup of every site that was upgraded or restored. A lineage entry for each leader would
  need a new catalog format, and repeat the log's history.
- **Cost:** about 20 bytes of the backup for each election. Without a proof, expired content stays until the operator deletes `catalog.generation-N`.
  A reverted site that lost only entries without a commit is refused too, once the backup's generation has expired.
- **Test:** `L43`; `--rewrite` and `--old-backup` fail without the fix.
