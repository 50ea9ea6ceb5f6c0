# W76: `wget -c --trust-server-names` appended a redirect's target to another file

- **Found by:** the validators tester (a model). Release 0.3.0 passes.
- **Symptom:** an unrelated local file had the name of the redirecting URL. wget appended to it, and exited with 0.
- **Cause:** [W68's fix](bug-w68-wget-retry-meets-redirect.md) answered wget's range with 206 at every redirect to a file of the site.
- **Fix:** it does so only at a URL that has itself served a file, since wget can retry at no other.
- **Cost:** one search of the history for such a request.
- **Open:** at a URL that has served the file, the two requests are the same. W68 is worse, because it needs no option and no second file.
  The case with `--moved` is expected to fail.
- **Test:** `cases/w76.txt`, whose first case fails without the fix.
