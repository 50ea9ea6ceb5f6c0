# L371: after thinning, `rollback` undid a nested archive's publish

- **Found by:** an independent test (a model), from reading the code. No release has it.
- **Symptom:** as in [L90](l90-rollback-reverts-wide-nested-publish.md), if the outer job had since written into the inner archive.
- **Cause:** the catalog named the inner job from its retained generations. Thinning keeps the oldest and the newest, so the target stayed while that evidence expired.
- **Fix:** each version records whether a command for its own archive began it, and the marker of expired versions inherits that.
- **Rejected:** counting every expired version as the inner job's. `--nested-archives keep` would then spare an archive that only the outer job has changed.
- **Test:** `L371`; its control checks that case.
