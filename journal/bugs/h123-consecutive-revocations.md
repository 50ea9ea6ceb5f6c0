# H123: H93 remained after consecutive revocations

- **Found by:** the retention tester (a model).
- **Symptom:** when six edges were revoked in a loop, up to three left their downloads stalled.
- **Cause:** only an open poll tells an edge of its own revocation, and the next poll began up to 500 ms after an earlier revocation.
- **Fix:** after a new list, the next poll starts at once.
- **Remainder:** [H120](h120-replaced-edges-miss-revocation.md)'s fix covers the gap of one round trip.
- **Cost:** one poll from each edge to each origin for each revocation.
- **Test:** `H123`, which fails without the fix.
