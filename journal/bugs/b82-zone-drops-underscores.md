# B82: `zone.records` served a record at another name

- **Found by:** the buffers tester (a model). It was a regression from B68's fix.
- **Symptom:** a label of `$ORIGIN` or of a quoted name lost a leading `__`.
- **Cause:** that fix prefixed labels with `__` to pass an inner underscore through the parser, and removed the prefix from names that had never got it.
- **Fix:** the prefix is gone.
- **Cost:** an underscore inside a label that does not start with one is refused at the start, as in release 0.3.0.
- **Test:** `B82`, which fails without the fix.
