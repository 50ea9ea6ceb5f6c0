# H262: an origin keeps reporting a page that it no longer needs

- **Found by:** the test of H261.
- **Cause:** an origin forgets its unreadable pages when it replaces its state. The inventory and the index of published blobs then compare with the old state
  once more, which lists the page again. No peer has it, so `unreadable_pages` and `disk_errors_total` report it until a restart. Every answer is right.
- **Fix:** a pass of [the scrub](l373-no-page-scrub.md) ends by forgetting the pages that were listed at its start and that the snapshot does not have.
- **Not tried:** forgetting a page that no slot names. A scan keeps no slots once the cache is full, so the metric would then miss pages that are really lost.
- **Test:** `H262`.
