# B643: `zckdl` and `cabal update` get 412 at a replaced file (open)

- **Found by:** an independent test (a model).
- **Symptom:** both fetch ranges of a new version without a validator and verify what they assemble, but the resume guard refuses them.
- **Cause:** the origin does not know them as clients that verify.
- **Untried remedy:** recognize both by their requests.
- **Test:** `scripts/test-regressions B643`, an expected failure.
