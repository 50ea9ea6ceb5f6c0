# X610: a subdirectory's credential can block its enclosing archive (open)

- **Found by:** an independent test (a model).
- **Symptom:** a credential for /pub/guest kept two claims alive, and the administrator's `publish --delete` of /pub was still waiting 11 minutes later. Neither the command nor `status` named the claimant.
- **Cause:** the limit of 10 minutes belongs to each claim (`records/claims.rs`), and one credential may queue 64.
- **Untried remedy:** grant a credential one claim among those that overlap, and list claims with their authors in `status`.
- **Test:** `scripts/test-regressions --manual X610`, an expected failure that takes 11 minutes.
