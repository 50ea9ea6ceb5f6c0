# H69: Many redirects to `/` put every file under the resume guard

- **Found by:** the budgets tester (a model).
- **Symptom:** once 1,025 removed pages redirected to `/`, no unchanged file could be resumed.
- **Cause:** X34's fix gave up past 1,024 former paths, whatever they had held.
- **Fix:** past that number, a request examines only those that have had a child named like its first component. Each worker caches them
  by that name until the settings change.
- **Rejected:** counting only former directories. Pages such as `/post/7/index.html` are directories too.
- **Cost:** on such a site, the first range request for each top-level name looks at every such path.
- **Test:** `H69`, which fails without the fix; `thousands_of_directories_that_redirect_home_guard_only_their_own_names`.
