# W71: wget's retry followed a new redirect to a directory

- **Found by:** the consumers tester (a model). Release 0.3.0 fails too.
- **Symptom:** a file's URL began to lead to a directory, and a running download was then cut. wget exited with 0 and left the prefix, with `-O` followed by the index page.
- **Cause:** both kinds of redirect relied on the guard at the directory's URL, but a retrying wget sends no range there.
- **Fix:** wget's `bytes=N-` gets 412 if the URL has itself served a file. Other URLs redirect as before.
- **Cost:** one search of the history for such a request.
- **Index pages and listings:** the same refusal applies to a directory's URL that has served content, unless the request has `If-Modified-Since`.
  `wget -m -c` sends that for its copy of a moved directory, and must follow the redirect.
- **Limit:** the retry of a `wget -N` that has a copy sends the same request as that mirror, and fares as with nginx. A file that a restore lost from the history is not known.
- **Test:** `W71`, whose first two cases fail without the fix.

## Still open

The limit has no test. In two attempts with wget 1.21.3, the retry saved the whole target of a redirect within the site, and got 412 at one to another server.
