# W75: a rerun of `wget -r -c` followed no link of a complete page

- **Found by:** the validators tester (a model). Release 0.3.0 fails too.
- **Symptom:** after a cut in a linked file, the rerun exited with 0 and kept the prefix.
- **Cause:** the page's range gets 416, and wget parses its copy only if that response has the type of HTML or CSS. It had `text/plain`.
- **Fix:** for those types, the 416 is empty and has the file's `Content-Type`.
- **Cost:** it has no message.
- **Test:** `W75`, which fails without the fix.
