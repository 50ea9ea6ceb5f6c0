# W9: A change during the scan gave a mixed tree

- **Found by:** the mirrors tester (a model).
- **Symptom:** rsync overlapped a publish, which exited 0 with an old `InRelease` and a new `Packages`.
- **Cause:** a file whose hash was cached was never examined again.
- **Fix:** the scan reads every directory twice, and fails if a published entry was added, removed or changed. Two equal passes
  show the tree as it was between them.
- **Limit:** a tree that is itself half updated throughout both passes cannot be told from a complete one.
- **Cost:** the scan takes twice the system calls, and a file that appears during it fails the publish.
- **Test:** `publishing/test_publish_misses_file_replaced_during_scan.py`.
