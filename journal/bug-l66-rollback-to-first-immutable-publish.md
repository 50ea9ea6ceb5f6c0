# L66: a rollback to the publish that set `--immutable` removes another archive (open)

- **Found by:** the generations tester (a model). Release 0.3.0 fails too.
- **Symptom:** generation N is `publish --prefix /releases/app --immutable /releases`. `rollback N` without `--prefix` removes the later `/releases/nightly`.
- **Cause:** N's archive is recorded as `/releases` ([L60](bug-l60-immutable-parent-merges-archives.md)).
- **Considered, not tried:** recording the archive apart from the prefix of conflicts needs a new catalog format. Refusing to revert an inner archive would also refuse
  a rollback of `/debian/security` to a generation of `/debian`, which release 0.3.0 allows.
- **Test:** `cases/l66.txt`, an expected failure.
