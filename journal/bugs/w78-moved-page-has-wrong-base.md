# W78: `wget -r -c` resolved a moved page's links against its old URL

- **Found by:** the resumptions tester (a model). It was a regression from W68's first fix.
- **Symptom:** it exited with 0 and another file than the page linked to.
- **Cause:** the target's response replaced the redirect, so wget never learned the new URL.
- **Fix:** W68's fix now refuses the request instead.
- **Cost:** see W68.
- **Test:** `W78`, which fails without the fix.
