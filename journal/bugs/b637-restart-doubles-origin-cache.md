# B637: after a restart in place, an origin holds two full memory caches

- **Found by:** an independent test (a model).
- **Symptom:** one slow `passthrough` download kept the replaced process, and with it 835 MiB beside its successor's 835, for a cache of 640 MiB.
- **Cause:** only edges shrank their cache at the handover.
- **Fix:** the replaced origin empties its cache, keeps a quarter of its capacity, and returns the free pages to the kernel.
- **Failed attempts:** lowering the capacity alone freed nothing, because mimalloc purges only during later allocations. With a forced purge, the scattered
  quarter that remained still kept 426 MiB resident.
- **Cost:** the replaced process reads its remaining downloads' content from the disk again.
- **Test:** `B637`.
