# B605: another publish discards a failed one's uploads (open)

- **Found by:** an independent test (a model).
- **Symptom:** after any commit with the same credential and prefix, the next audit deletes what a failed publish had uploaded, so its rerun sends everything again.
- **Cause:** `state/publication.rs` takes that commit for the rerun.
- **Untried remedy:** keep uploads until `publication_timeout`, or until a commit names them.
- **Test:** `scripts/test-regressions B605`, an expected failure.
