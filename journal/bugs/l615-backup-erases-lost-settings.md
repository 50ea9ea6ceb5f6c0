# L615: one new setting let a backup erase the lost settings

- **Found by:** an independent test (a model).
- **Symptom:** after a restore from an older backup and any change of the settings, the next run replaced the only catalog with the lost settings.
- **Cause:** a later date of the settings counted as descent.
- **Fix:** that of [L608](l608-backup-erases-newer-blocks.md).
- **Cost:** none beyond that.
- **Test:** `L615`.
