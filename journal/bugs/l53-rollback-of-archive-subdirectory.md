# L53: the rollback of an archive's subdirectory reverted a nested archive

- **Found by:** the lineages tester (a model). Release 0.3.0 fails too.
- **Symptom:** `rollback --prefix /debian/dists` also undid another job's publish at `/debian/dists/security`, without a warning.
- **Cause:** [L45's check](l45-rollback-of-nested-archive.md) ran only if the prefix was itself an archive.
- **Fix:** it runs if any archive contains the prefix.
- **Cost:** such a rollback needs `--nested-archives`.
- **Test:** `L53`, which fails without the fix.
