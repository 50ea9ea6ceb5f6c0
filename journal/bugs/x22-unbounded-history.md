# X22: a publisher grew the origins' memory without bound

- **Found by:** the documents, and then the publishing tester (a model).
- **Symptom:** 3 GB remained after a publisher had replaced long symlinks and its prefix was removed.
- **Cause:** the catalog keeps every former symlink target, and 24 bytes for each former path.
- **Fix:** catalog format 5 charges both to the commit's author. Past `max_former_symlink_size` or `max_former_paths`, a publisher can
  only remove paths. The records themselves cannot be dropped: the dates, the resume guard and immutability must know a path's former
  content however long ago it was removed. In catalog format 7 the paths' records are [on disk](../catalog-on-disk.md), so plain use adds no memory. Former symlinks are still in memory.
- **Cost:** a long-lived publisher can reach a limit, which an operator must then raise.
- **Test:** `X22`, which counts the cached pages too, since the snapshot alone no longer shows the memory; `author_is_charged_once_for_each_former_path_and_symlink`.
