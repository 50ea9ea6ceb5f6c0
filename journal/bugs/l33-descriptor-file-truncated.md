# L33: `get --output /dev/fd/3` emptied the file that it should append to

- **Found by:** the packages tester (a model).
- **Symptom:** Even a 404 left the file of `3>>FILE` empty.
- **Cause:** W14's fix opened such a file again with `O_TRUNC`.
- **Fix:** It duplicates the descriptor.
- **Failed attempt:** To avoid `unsafe`, it first opened the file at the offset and with the flags in `fdinfo`. That caused W34.
- **Cost:** None.
- **Test:** `scripts/test-regressions L33`, which fails without the fix.
