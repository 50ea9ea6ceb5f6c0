# B618: an extra disk that only reads keeps its share of new content (open)

- **Found by:** an independent test (a model).
- **Symptom:** with a frozen or full cache disk, origins sent 21 to 53% of repeated downloads, although the edge's other disk had room. `status` named no disk.
- **Cause:** completed reads count as the disk's progress, and a failed write is tried on no other disk.
- **Untried remedy:** judge writes separately, and place new content on the disks that take it.
- **Test:** `scripts/test-regressions B618`, an expected failure.
