# L81: a transient read error deleted a pack of published files

- **Found by:** an independent test (a model).
- **Symptom:** reads of a pack failed with EIO during an audit, on a sole origin with a takedown of some other file. The pack, with the only copy of 100 files, was deleted.
- **Cause:** an unreadable pack is deleted once a majority has each missing small blob. That used the cached list of missing blobs. An audit marks a pack
  as unreadable when it lists it, but updates that list only at its end, seconds later in a large store. The list was empty meanwhile.
- **Fix:** the decision examines every retained small blob itself, after it has listed the unreadable packs.
- **Wrong guess:** the first case passed, because the scrub of its tiny store read the pack and reported its blobs within a second.
- **Cost:** a walk of the catalog, for at most 5% of one core, while an unreadable pack and a takedown both exist.
- **Test:** `scripts/test-regressions L81`.
