# X50: wget's resumption at a redirect loop aborted origins

- **Found by:** the recoveries tester (a model). It was a regression from W68's fix.
- **Symptom:** one `wget -c` at a loop of redirects over a published file overflowed an origin's stack, and its retry the next origin's.
- **Cause:** the URL at which following a loop stops still has a redirect, whose response W68's fix selected recursively.
- **Fix:** W68's fix now refuses the request, and selects no other URL's response.
- **Cost:** none.
- **Test:** `X50`, which fails without the fix.
