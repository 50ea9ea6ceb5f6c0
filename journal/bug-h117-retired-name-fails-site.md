# H117: since H108's fix, a retired name's certificate failed the site

- **Found by:** the uploads tester (a model). No release has the bug.
- **Symptom:** edges used an origin that lacked the files, or only one of three origins.
- **Cause:** any expired name made edges avoid an origin, and an edge does not choose by name.
- **Fix:** only the name of the first certificate counts.
- **Cost:** H108 remains for the other names.
- **Test:** `cases/h117.txt`, which fails without the fix.
