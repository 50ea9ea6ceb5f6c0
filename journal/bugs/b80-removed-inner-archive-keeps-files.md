# B80: a removed archive inside a quiet one keeps its files on disk

- **Found by:** the generations tester (a model). No release has the bug.
- **Symptom:** `remove /old/centos` frees no space until `/old` has 16 later generations.
- **Cause:** since [L59's fix](l59-inner-publishes-expire-outer-archive.md), the inner archive's generations are retained for the outer one.
- **Failed attempt:** `list_expiries` skipped the enclosing archives for a generation that holds its own archive, once that archive is removed. The file was deleted, and the cases of L59 and L65 passed.
  But after a publish of `/debian`, 16 of `/debian/dists` and `remove /debian/dists`, 0 of 17 earlier generations held `/debian`, instead of 15. That breaks PUB-18.
- **Why it stays open:** the generations that hold the removed files are among the outer archive's newest 16, which PUB-18 keeps.
- **Tests:** `B80` has the bug as an expected failure, and the case that the attempt failed.

## Closed by [archives as records](../archives.md)

In catalog format 7, an inner archive's versions are no part of the outer one's. Those of an archive that has ended count the whole site's generations as their successors. The second case now restores each of the outer archive's own 16 versions, because a generation of the inner archive is no longer one of the outer.
