# W68: wget's retry met a new redirect and left a wrong file

- **Found by:** the consumers tester (a model). Release 0.3.0 fails too.
- **Symptom:** a URL became a redirect to the same content, and a running download was then cut. wget exited with 0 and left the prefix or, with `-O`, the prefix followed by the whole file.
- **Cause:** wget loses its offset at a redirect, and the resume guard refuses a range only if the content has changed.
- **Fix:** wget's `bytes=N-` gets 412 at a redirect whose URL has itself served a file, as long as `resume_guard` applies.
- **Failed attempt:** answering with the target's 206 instead of the redirect. It caused X50, W76, W77 and W78.
- **Cost:** `wget -c` sends the same request, so it fails at a moved file although the content is the same. It can resume at the new URL.
- **Test:** `W68`, which fails without the fix.
