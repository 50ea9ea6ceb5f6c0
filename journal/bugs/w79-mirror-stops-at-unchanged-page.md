# W79: a rerun of `wget -m` kept a cut file behind an unchanged page

- **Found by:** the resumptions tester (a model). Release 0.3.0 and nginx fail too.
- **Symptom:** it exited with 0 without requesting the file again.
- **Cause:** wget follows no link of a page that gets 304. Only listings avoided that (W47).
- **Fix:** wget gets no 304 for HTML or CSS.
- **Cost:** `wget -N` starts the download of such a file at every run; see also B87 and W81.
- **Test:** `W79`, which fails without the fix.
