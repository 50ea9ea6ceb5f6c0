# W609: the hash cache hides a change in a mapped file or an image

- **Found by:** an independent test (a model).
- **Symptom:** The publish reports no change, and clients keep the old content.
- **Cause:** The cache assumed that every write advances the status change time. A write to a dirty mapped page does not, tmpfs need not record mapped writes at all, and an image has the times that its builder chose.
- **Fix:** A file is synced before it is hashed for the cache, so that its next mapped write faults. On tmpfs, FAT and images, and where the status change time may be a copy of the modification time, a hash is reused only by the same command's retries.
- **Rejected:** one `syncfs`, which waits for every other writer of the file system. A list of trusted file systems, which would read every archive on GlusterFS or mergerfs at each run.
- **Cost:** One `fdatasync` for each file that enters the cache: the import of 200,000 files of one byte took 6.0 s instead of 2.5 s on ext4, and later publishes take as long as before. Sources on those file systems are read at every publish. The cache keeps its version, so that an upgrade does not read every archive again; one `--checksum` corrects an earlier mistake.
- **Test:** `scripts/test-regressions W609`, on ext4, tmpfs and SquashFS.
