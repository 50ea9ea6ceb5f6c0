# L25: A vanished mount passed the deletion guard

- **Found by:** the documents, and then the publishing tester (a model).
- **Symptom:** 400 small files, or a dated directory with 80% of the bytes, were withdrawn.
- **Cause:** a missing directory was judged only by its size, and a dated one was always allowed.
- **Fix:** the publisher remembers the source's mount points, and refuses any deletion below one that is gone. It also refuses a
  missing directory with 100 files and a tenth of the prefix's, and a dated one with over two thirds of its bytes.
- **Limit:** below the thresholds, a mount that this machine never saw as one (it is upstream's, or the cache was deleted) leaves
  exactly the tree that an intended deletion leaves. No test of that tree can refuse one and allow the other.
- **Cost:** such a deletion needs `--max-delete` when it is intended.
- **Test:** `publishing/test_vanished_mount_passes_guard.py`, `publishing/test_unmounted_directory_is_not_deleted.py`.
