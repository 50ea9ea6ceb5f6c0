# W68: wget's retry met a new redirect and left a wrong file

- **Found by:** the consumers tester (a model). Release 0.3.0 fails too.
- **Symptom:** a URL became a redirect to the same content, and a running download was then cut. wget exited with 0 and left the prefix or, with `-O`, the prefix followed by the whole file.
- **Cause:** wget loses its offset at a redirect, and the resume guard refuses a range only if the content has changed.
- **Fix:** after the redirect's checks, wget's `bytes=N-` gets the target's response instead of the redirect.
- **Rejected:** a 412. `wget -c` sends the same request at a permanent redirect, and resumes correctly there.
- **Cost:** `wget -c --trust-server-names` continues a file that has the first URL's name, if one exists. See [W76](bug-w76-redirect-appends-to-other-file.md).
- **Test:** `cases/w68.txt`, which fails without the fix.
