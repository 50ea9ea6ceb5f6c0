# B643: `zckdl` and `cabal update` get 412 at a replaced file (open)

- **Found by:** an independent test (a model).
- **Symptom:** both fetch ranges of a new version without a validator and verify what they assemble, but the resume guard refuses them.
- **Cause:** the origin does not know them as clients that verify.
- **Untried remedy:** exempt cabal by its `User-Agent`. `zckdl` 1.2 sends none, so only the order of its fields could identify it.
- **Test:** `scripts/test-regressions B643`, an expected failure.
