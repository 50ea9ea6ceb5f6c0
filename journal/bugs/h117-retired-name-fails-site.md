# H117: since H108's fix, a retired name's certificate failed the site

- **Found by:** the uploads tester (a model). No release has the bug.
- **Symptom:** edges used an origin that lacked the files, or only one of three origins.
- **Cause:** any expired name made edges avoid an origin, and an edge did not choose by name.
- **Fix:** an edge chooses by name; see [H122](h122-retired-first-name.md), which a first attempt left by counting only the first certificate's name.
- **Test:** `H117`, which fails without the fix.
