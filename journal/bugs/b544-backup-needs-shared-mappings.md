# B544: `backup` needs a file system with shared memory mappings (open)

- **Found by:** a review against SQLite's documentation (a model).
- **Symptom:** on sshfs with `-o direct_io`, `backup` exits with 1 and "Error code 5386". Stock sshfs works, and so does `restore` from such a mount.
- **Cause:** in WAL mode a writer maps `pages.sqlite-shm`. By reading, an origin's data directory has the same need.
- **Not built:** the `unix-excl` VFS for backups, which keeps that index on the heap. An interrupted run would leave a log without an index, which a read-only restore needs another way to open.
  A rollback journal has that problem too.
- **Test:** `B544`.
