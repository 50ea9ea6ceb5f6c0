# L66: a rollback to the publish that set `--immutable` removes another archive

- **Found by:** the generations tester (a model). Release 0.3.0 fails too.
- **Symptom:** generation N is `publish --prefix /releases/app --immutable /releases`. `rollback N` without `--prefix` removes the later `/releases/nightly`.
- **Cause:** N's archive is recorded as `/releases` ([L60](l60-immutable-parent-merges-archives.md)).
- **Fix:** `rollback` without `--prefix` reads N's `--prefix` from its description, which release 0.3.0 writes in the same form, and refuses to change paths outside it.
- **Rejected:** recording the archive apart from the prefix of conflicts needs a new catalog format. Refusing to revert an inner archive would also refuse
  a rollback of `/debian/security` to a generation of `/debian`, which release 0.3.0 allows.
- **Limits:** the recorded archive still applies if the description reaches 1,024 characters, a path in it contains `" at /`, or the prefix needs an escape.
- **Cost:** one more request for such a rollback.
- **Tests:** `L66`, which fails without the fix, and `published_prefix_is_parsed_only_if_unambiguous`.

## Closed by [archives as records](../archives.md)

In catalog format 7, a generation records its published archive, and no description is parsed. Without `--prefix`, `rollback` also never removes an archive that began later.
