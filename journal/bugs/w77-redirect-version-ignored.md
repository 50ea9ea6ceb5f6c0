# W77: wget's resumption ignored a redirect's `?version=`

- **Found by:** the recoveries tester (a model). It was a regression from W68's first fix.
- **Symptom:** with `resume_guard` lifted, `wget -c` joined two versions although the redirect's target named one.
- **Cause:** the target's response, which replaced the redirect, used the request's query.
- **Fix:** W68's fix now refuses the request instead.
- **Cost:** see W68.
- **Test:** `W77`, which fails without the fix.
