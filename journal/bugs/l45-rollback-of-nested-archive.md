# L45: `rollback --prefix` reverted a nested archive

- **Found by:** the runbooks tester (a model). Release 0.3.0 fails too.
- **Symptom:** the rollback of `/debian` also undid another job's later publish at `/debian/security`, without a warning.
- **Cause:** [L19's check](l19-rollback-of-several-archives.md) ran only without `--prefix`.
- **Fix:** if the prefix is an archive, `rollback` refuses to change an archive inside it that has had a command since. `--nested-archives` then
  keeps or reverts those. A prefix that is only a parent of archives can mean nothing but all of them, so it still reverts them.
- **Rejected:** skipping nested archives by default. One job may publish `/debian` and `/debian/dists` in two steps, and would get half a rollback.
- **Cost:** a script that rolls back such an archive needs the option.
- **Test:** `L45`, which fails without the fix.
