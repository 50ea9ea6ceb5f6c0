# X610: a subdirectory's credential can block its enclosing archive

- **Found by:** an independent test (a model).
- **Symptom:** a credential for /pub/guest kept two claims alive, and the administrator's `publish --delete` of /pub was still waiting 11 minutes later. Neither the command nor `status` named the claimant.
- **Cause:** the limit of 10 minutes belongs to each claim (`records/claims.rs`), and one credential may queue 64.
- **Fix:** from catalog format 8, a claim that queues behind one of its own author counts its 10 minutes from its creation. A command that waits names the author ([H617](h617-claim-wait-ignores-timeout.md)).
- **Rejected:** one overlapping claim for each credential, because a site's jobs often share one.
- **Cost:** the second of two long claims of one credential can lose, and then claims again. A publish without a claim of its own can wait for three such rounds.
- **Test:** `scripts/test-regressions --manual X610`, which takes 10 minutes, and `queued_claims_of_one_author_end_together_from_format_8`.
