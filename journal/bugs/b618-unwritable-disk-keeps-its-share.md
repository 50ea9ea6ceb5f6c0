# B618: an extra disk that only read kept its share of new content

- **Found by:** an independent test (a model).
- **Symptom:** with a frozen or full cache disk, origins sent 21 to 53% of repeated downloads, although the edge's other disk had room. `status` named no disk.
- **Cause:** completed reads counted as the disk's progress, and its share followed its configured size.
- **Fix:** writes have their own counter. A disk that ends none for 4 s gets no new content and is reported as lost, but is still read. A disk's share follows what it holds plus its free space, if that is less than its size.
- **Rejected:** passing a failed write to another disk. A disk with little room fails no write: it evicts its own few segments again and again.
- **Cost:** one `statvfs` with each probe, on an edge with several disks.
- **Test:** `scripts/test-regressions B618`.
