# H124: pip could not resume a cut archive

- **Found by:** the consumers tester (a model). Release 0.3.0 passes.
- **Symptom:** after one cut, pip 26.3 ended with a traceback.
- **Cause:** since [W19's fix](w19-pip-archives.md), every pip got chunks, and it resumes only if it knows the length.
- **Fix:** from 26.1 on, pip's request for an archive gets `Content-Length`. Those releases include urllib3 2, which checks it.
  pip 26.3 then resumes; 26.1 still fails, as it does with release 0.3.0.
- **Limit:** pip 25.2 to 26.0 could resume too, but only their downloader checks the length. Another program that uses their session
  can send the same request, and would accept a prefix.
- **Cost:** none.
- **Tests:** `framing_is_chunked_only_for_clients_that_ignore_truncation` and the first case of `H124`, which fail without the fix.

## Why 25.2 to 26.0 keep their chunks

With `Content-Length`, pip 26.0 resumed. But pip-tools 7.6 on that pip sends the same request to hash an archive: after one cut it failed with chunks, and with
the length it exited with 0 and the hash of the prefix. Both fields would not help, since pip 26.0 catches no error of a chunked body.
A visible failure is the lesser harm. `needs_chunked_body = false` makes the other choice, and the case with `--override` tests it.
