# B67: `proxy` sent a trailer to an nginx that drops it

- **Found by:** the retention tester (a model). No release has the bug.
- **Symptom:** `curl --etag-compare` downloaded at every run.
- **Cause:** W59's fix recognized an intermediary only by `Via`.
- **Fix:** it uses the site's list of fields.
- **Cost:** none.
- **Test:** `B67`, which fails without the fix.
