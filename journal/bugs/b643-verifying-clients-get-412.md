# B643: `zckdl` and `cabal update` get 412 at a replaced file (open for `zckdl`)

- **Found by:** an independent test (a model).
- **Symptom:** both fetch ranges of a new version without a validator and verify what they assemble, but the resume guard refuses them.
- **Cause:** the origin does not know them as clients that verify.
- **Fixed for cabal:** `cabal-install/` is an exempt agent. Only its index update sends a range, and it checks the result against the signed snapshot.
- **Attempt for `zckdl`:** a local server recorded its first request, to find a distinctive order of fields. It has only `Host`, `Range: bytes=0-88` and `Accept: */*`, and is byte for byte that of
  `curl -A '' -r 0-88`, and so of any libcurl program that sets no agent and verifies nothing. Serving those could join two versions, so the refusal stays. `verifies_ranges` on the location of the `.zck` files avoids it.
- **Test:** `scripts/test-regressions B643`. The case of `zckdl` is an expected failure.
