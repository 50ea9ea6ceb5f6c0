# L41: `backup` erased newer settings and revocations

- **Found by:** a tester (a model), as a lead; a developer (a model) reproduced it.
- **Symptom:** after a restore from an older backup of the same generation, the scheduled `backup` replaced the only copy of both.
- **Cause:** it compared only the histories of generations, and neither change makes one.
- **Fix:** it also refuses a site that lacks one of the backup's revocations, or has other settings with an earlier date.
- **Limit:** settings that are applied after the restore count as the newer ones.
- **Cost:** such a site needs another directory until the lost changes are repeated.
- **Test:** `L41`, which fails without the fix.
