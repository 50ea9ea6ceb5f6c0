# B544: `backup` needed a file system with shared memory mappings

- **Found by:** a review against SQLite's documentation (a model).
- **Symptom:** on sshfs with `-o direct_io`, `backup` exited with 1 and "Error code 5386".
- **Cause:** in WAL mode SQLite maps `pages.sqlite-shm`.
- **Fix:** that of [X613](x613-disk-error-raises-sigbus.md). No such file is created.
- **Test:** `B544`. `B541 -shm` no longer requires the file that it deletes.
