# B1100: an edge that was upgraded before its origins got blocks late

- **Found by:** an independent test (a model) of the [poll of the tables](../table-versions.md), before its release.
- **Symptom:** while all its contacts ran release 0.5.0, an edge got each block up to 3 s late. An edge of 0.5.0 needs 0.2 s at most. Origins refused the clients meanwhile.
- **Cause:** such an origin announces no versions, so the edge fetched every table from it every 3 s, and earlier only after a revocation.
- **Fix:** the edge also keeps that release's long poll of the block list open. Blocks in quick succession take 0.5 s each.
- **Cost:** one more request to each contact of release 0.5.0 in 3 s.
- **Test:** `B1100`.
