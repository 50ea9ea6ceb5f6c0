# X745: a takedown misses a cache disk that is no longer listed (open)

- **Found by:** a model that read what [X17](x17-taken-down-content-on-edges.md) left.
- **Symptom:** content stays in a directory that was removed from an edge's `cache.extra_disks`, or from an origin's `store.cache_disks`. It is erased if the directory is listed again.
- **Cause:** a node knows only the directories of its configuration.
- **Why it is open:** a node could record its former directories and empty them. But a disk is usually removed because it has failed or is unmounted, or to give it to another
  node, whose cache that would destroy. No attempt was made.
- **The rest of X17:** no program can erase a disk that takes no writes; `status` reports it as lost, and it is erased when it returns. A record of release 0.3.0 whose ID is damaged in both halves is still
  found only by a slow search. Erasing all such packs would empty the cache of every edge that has them at once.
- **Test:** `scripts/test-regressions X745`, an expected failure.
