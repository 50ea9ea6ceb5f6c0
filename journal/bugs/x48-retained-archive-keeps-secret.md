# X48: a directory that was once an archive kept an excluded secret public

- **Found by:** the rechecks tester (a model). No release has the bug.
- **Symptom:** an enclosing job's `--exclude .env` did not withdraw that file, unless the job changed the directory in every run.
- **Cause:** `publish` spared the secrets of every inner archive, and the job's own generations were retained for that one. [X46's fix](x46-former-archive-keeps-secret.md) missed that.
- **Fix:** it spares them only if its source publishes no file of that archive.
- **Rejected:** counting only archives with a retained publish of their own. A quiet directory keeps that publish for good.
- **Limits:** a former archive that the job excludes entirely looks like another job's ([L32](l32-inner-secret-is-withdrawn.md)), and keeps its secrets.
- **Cost:** a job that publishes files into another job's archive needs that job's `--include-secret`. Release 0.3.0 needed it too, unless a parent of the secret was excluded.
- **Test:** `X48`, which fails without the fix. Its `xfail` case shows the limit.

## Closed by [archives as records](../archives.md)

In catalog format 7, an archive records its last publish. An enclosing job that made it treats the secrets there as its own.
