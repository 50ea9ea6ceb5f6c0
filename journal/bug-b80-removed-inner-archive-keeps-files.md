# B80: a removed archive inside a quiet one keeps its files on disk (open)

- **Found by:** the generations tester (a model). No release has the bug.
- **Symptom:** `remove /old/centos` frees no space until `/old` has 16 later generations.
- **Cause:** since [L59's fix](bug-l59-inner-publishes-expire-outer-archive.md), the inner archive's generations are retained for the outer one.
- **Considered, not tried:** expiring them. They may be the only earlier generations that hold the outer archive, so that would bring L59 back.
- **Test:** `cases/b80.txt`, an expected failure.
