# L240: a sole origin lost the catalog that it had in memory

- **Found by:** an independent test, which deleted or overwrote `pages-1/` under a running origin.
- **Cause:** a page is written once. SQLite keeps committing to a deleted file, so snapshots named pages that no start could find, while the origin confirmed
  publishes and purged its log. After an overwrite the origin did start a new store, but copied only from the damaged one, so no snapshot succeeded again.
  In 0.4.0 the next snapshot wrote everything again.
- **Fix:** each commit checks that the path still leads to the same inode. A move to a new store encodes the pages that are in memory, and reads only the others.
  Maps stay linked to their first store, so that store now also reads from its replacement.
- **Limit:** damage that no read or write meets stayed unnoticed while its page was in memory, until [the scrub](l373-no-page-scrub.md) was added.
- **Test:** `L240`, and two unit tests in `crates/pages`.
