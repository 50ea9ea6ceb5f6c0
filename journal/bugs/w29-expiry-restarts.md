# W29: A path never expired when two jobs shared a prefix

- **Found by:** the runbooks tester (a model).
- **Symptom:** With complementary `--exclude` patterns, each job cleared the expiry times that the other had set.
- **Cause:** L13's first fix made a deleting publish clear the times of the paths that it excludes.
- **Fix:** That part is undone: an excluded path is left exactly as it is, as in 0.3.0, and the warning gives its expiry time and how
  to keep it.
- **Rejected:** The catalog cannot tell the job that set the time, now with an exclusion, from a second job. A local record of each
  job's patterns fails without a writable cache. Suspending the time until the path is omitted again needs a new field in every entry.
- **Cost:** PUB-9 read as "an exclusion rescues a path" gives way to PUB-11. An administrator who excludes a path that is already set
  to expire must publish it again.
- **Test:** `scripts/test-regressions W29`, which fails without the fix.
