# B541: a read-only backup without SQLite's auxiliary files counted as damaged

- **Found by:** a review against SQLite's documentation (a model). No release has it.
- **Symptom:** `restore` refused an intact backup on a read-only mount if `pages.sqlite-wal` or `pages.sqlite-shm` was absent. The first is empty, and `sqlite3` deletes both.
- **Cause:** SQLite reads a database in WAL mode only if both files exist or can be created, or if it is opened as immutable.
- **Fix:** it is opened as immutable if the directory is not writable and no log has content. A lost log is still detected by the count of commits.
- **Rejected:** doing so after any failure to open. An origin that has run out of descriptors would keep a connection that never sees its own writes.
- **Test:** `B541`.
