# W76: `wget -c --trust-server-names` appended a redirect's target to another file

- **Found by:** the validators tester (a model). Release 0.3.0 passes.
- **Symptom:** an unrelated local file had the name of the redirecting URL. wget appended to it, and exited with 0.
- **Cause:** [W68's fix](w68-wget-retry-meets-redirect.md) answered wget's range with 206 at every redirect to a file of the site.
- **Fix:** no redirect answers with its target's response. A URL that has itself served a file answers 412, and any other redirects.
- **Cost:** one search of the history for such a request.
- **Test:** `W76`, which fails without the fix.
