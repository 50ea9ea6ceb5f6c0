# L892: one corrupt member stopped the redaction of a pack

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** with one wrong bit in a removed file, the pack was deleted, and earlier backups lost all its files. While collection was suspended, the taken-down content stayed.
- **Cause:** the redaction refuses to write back a member that fails verification, because the read may be what is wrong.
- **Fix:** after five failures, it writes zeros for such members. That loses less than the deletion which followed at that point.
- **Cost:** none.
- **Test:** `scripts/test-regressions L892`.
