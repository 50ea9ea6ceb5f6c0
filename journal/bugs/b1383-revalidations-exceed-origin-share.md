# B1383: revalidations take the origins' share above 5% for pipelined files of up to about 26 kB (open)

- **Found by:** the case of [B633](b633-shared-proxy-discards-sessions.md), after that fix. No release has the bug.
- **Symptom:** apt at depth 32, through the proxy and with a round trip of 30 ms, makes origins send 5.8% of files of 22 kB. [B59](b59-proxy-origin-share.md) starts below 17 kB.
- **Cause:** since [W608](w608-proxy-starts-replaced-response.md)'s fix, nearly every pipelined file needs a revalidation besides its manifest.
- **Tried:** smaller batches and a 304 instead of a 200 ([B1321](b1321-proxy-repeats-revalidations.md)). The 304 lowered this case from 6.7%.
- **Untried remedy:** one request that revalidates a whole batch, which needs a new route at origins.
- **Test:** `scripts/test-regressions B1383`, an expected failure.
