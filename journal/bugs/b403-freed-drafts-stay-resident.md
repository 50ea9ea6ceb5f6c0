# B403: the freed memory of rejected publishes stayed resident

- **Found by:** `rejected_publishes_free_their_memory`, whose origin grew by over its cap of 300 MiB. Commit fe21d6ab grew by 223 to 283 MiB, and f7de41ac by 285 to 290. The increase was not bisected.
- **Cause:** no leak. mimalloc returns freed pages after 1 s, and one publish follows another sooner.
- **Fix:** origins set that delay to 100 ms. The largest resident size in 20 samples of two runs was 307 MiB at 1 s, 244 at 100 ms and 196 at 0.
- **Its cost:** none found. Page faults and `madvise` have at most 0.4% of warm origins' samples at 100 ms, and 0.6% at 1 s (`packages` and `long-tail`, two runs each, idle Zen 3).
  Cold origins have 1.4 to 5.6% against 1.1 to 31%, with medians near 1.8% for both. CPU time in five alternating rounds differed by +9, -8, -4 and +4%, within the ranges.
- **That was not all.** The test failed again on a busy machine, at 302 MiB. The record of the snapshot file held that file's whole state, and so a rejected draft,
  beside the one in Raft's snapshot and the open one. It now holds a summary. Three runs then grew by 232 to 261 MiB.
- **A third time.** Under load, the origin grew by 241 to over 300 MiB, and one run in eight failed. Its size between publishes rose by 3 MiB each, to 270 MiB, although a draft has about 100.

  | Attempt | Growth in MiB, on a busy machine |
  |---|---|
  | Raft takes a snapshot when its last one holds a failed draft | No change, because the freed memory stayed resident. Not kept |
  | The manifest, which has every open batch, is written without two copies | 241 to 291, and 1 of 12 over the cap |
  | Its buffer also starts at twice the previous length | 249 to 298, and 1 of 12 over the cap |
  | **mimalloc also returns free ranges of 64 KiB, not only whole huge pages** | 207 to 260 in 10 runs |

  The few live blocks of many threads had kept most huge pages resident. The cost is that such a page is split.
