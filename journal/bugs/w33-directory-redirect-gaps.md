# W33: Two directory redirects left no resume guard

- **Found by:** the packages tester (a model).
- **Symptom:** `wget -r -c` joined two versions after an exact redirect had had over 31 targets, or when it led to `/`.
- **Cause:** W5's fix skipped both, so that a redirect of `/` or thousands of redirects to it would not redate the whole site.
- **Fix:** A range request is guarded if targets were skipped, or if a directory that redirects to `/` has held other content under the
  requested name. Dates stay.
- **Cost:** A range request costs one lookup for each former directory that redirects to `/`. A site whose `/` has had over 31 targets is guarded
  everywhere.
- **Test:** `scripts/test-regressions W33`, which fails without the fix.
