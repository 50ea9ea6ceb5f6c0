# B82: `zone.records` served a record at another name

- **Found by:** the buffers tester (a model). It was a regression from B68's fix.
- **Symptom:** a label of `$ORIGIN` or of a quoted name lost a leading `__`.
- **Cause:** that fix prefixed labels with `__` to pass an inner underscore through the parser, and removed the prefix from names that had never got it.
- **Fix:** the prefix is gone.
- **Cost:** an underscore inside a label was refused again, until [B68](b68-zone-at-sign-target.md) got another fix.
- **Test:** `B82`, which fails without the fix.
