# L540: `backup --catalog-only` replaced a catalog that the site may have lost

- **Found by:** a review (a model), from reading. No release has it.
- **Symptom:** where nothing proves that the site descends from the backup ([L43](l43-earlier-replacement.md)), a full backup keeps the previous catalog. This one replaced it, and exited with 0.
- **Cause:** it returned before that step.
- **Fix:** the step is part of writing the catalog.
- **Reach:** the proof is missing only after a restore, and once over 16,384 commits have followed the backup. A real loss also needs a reverted disk before that restore.
- **Test:** `L540`, with a catalog of release 0.3.0 in place of those steps. Its first version only expired the generation and restored. The commit log still proved descent, so it failed with the fix too.
