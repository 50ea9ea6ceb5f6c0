# X49: `--exclude .env` kept the secret of a former archive public

- **Found by:** the generations tester (a model). No release has the bug.
- **Symptom:** a job at `/pub` deleted the former archive `/pub/docs`, but left `docs/.env` public.
- **Cause:** since [L32's fix](l32-inner-secret-is-withdrawn.md), any pattern that matched an inner archive's secret spared it, unless the job published a file there ([X48](x48-retained-archive-keeps-secret.md)).
- **Fix:** the exclusions must cover the secret's whole directory, as `/DIR` and `/DIR/**` do.
- **Cost:** `--exclude .git` alone withdraws an inner archive's `.git`, as in release 0.3.0.
- **Test:** `X49`, which fails without the fix.
