# X613: a read error or a full Btrfs ended an origin with SIGBUS

- **Found by:** an independent test (a model).
- **Symptom:** the process died without a log line at its next save, once the kernel had evicted or cleaned one page of `pages.sqlite-shm`.
- **Cause:** SQLite maps the index of its write-ahead log from that file, and a fault that the kernel cannot serve is a signal.
- **Fix:** the index is on the heap, for the catalog, the blob index and backups ([options](../catalog-on-disk.md#the-logs-index)).
- **Cost:** one `stat` for each page read from the disk. While a replaced process drains, the write-ahead log grows by all that its successor writes.
- **Side effect, fixed:** `L240 --overwritten` failed at first. It had passed only because the overwritten index reset the writer's cache, which otherwise hid the damage. That cache is now dropped after each save.
- **Test:** `X613`, with a failed device, a full Btrfs, a restart in place and an upgrade from 0.5.0; unit tests in `crates/pages`.
