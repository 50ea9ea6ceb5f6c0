# H12: an edge's hung disk hung its downloads

**Found by** the follow-up tester (a model).

**Symptom.** With its cache on a stopped FUSE file system, a ready edge finished no download.

**Cause.** A disk read had no timeout. Network threads also opened packs, which waits on FUSE even with `RESOLVE_CACHED`.

**Fix.** A segment is filled when its read has run for 3 s, or when no queued read has started for that long. Reads take at most 32 of the 40 blocking threads,
which leaves some for name resolution. Network threads touch files only once a read has shown that the file system has `RWF_NOWAIT`. The edge stays ready, since it serves.

**Failed attempt.** The timeout alone changed nothing, because the relay's thread was blocked.

**Cost.** One more task per read by the pool. The first 32 segments that are read from a hung disk each wait 3 s.

**A slow scan at start** counts as a hung disk. With a scan of 25 s, all 123 downloads were correct, and cached files were filled again.

**Tests.** `H12`; the unit test in `cache/disk_reads.rs`.
