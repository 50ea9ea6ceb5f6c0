# W609: the hash cache hides a change in a mapped file or an image

- **Found by:** an independent test (a model).
- **Symptom:** The publish reports no change, and clients keep the old content.
- **Cause:** The cache assumed that every write advances the status change time. A write to a dirty mapped page does not, tmpfs need not record mapped writes at all, and an image has the times that its builder chose.
- **Fix:** A file's dirty pages are written before it is hashed for the cache, so that its next mapped write faults. On tmpfs, FAT and images, and where the status change time may be a copy of the modification time, a hash is reused only by the same command's retries.
- **Rejected:** one `syncfs`, which waits for every other writer of the file system. A list of trusted file systems, which would read every archive on GlusterFS or mergerfs at each run.
- **Cost:** One system call for each file that enters the cache. `fdatasync` flushes the disk's cache even for a clean file, and made the import of 200,000 files take 6.0 s instead of 2.5 s.
  So ext4 and XFS use `sync_file_range`, which does not reach the file below an overlay. A first `--dry-run` of 20,000 clean files on ext4 and a busy machine, three alternating runs: 0.13 to 0.28 s in release 0.5.0,
  0.95 to 1.16 s with `fdatasync`, and 0.23 to 0.34 s now, the last two in development builds. With dirty files, one run: 4.2 s and 1.3 s.
  Sources on those file systems are read at every publish. The cache keeps its version, so that an upgrade does not read every archive again; one `--checksum` corrects an earlier mistake.
- **Test:** `scripts/test-regressions W609`, on ext4, tmpfs and SquashFS.
