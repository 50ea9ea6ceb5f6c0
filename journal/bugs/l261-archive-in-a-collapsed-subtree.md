# L261: a delayed job undid a confirmed publish of a large source

- **Found by:** an independent test (a model) of the [batched scan](../change-lists.md).
- **Symptom:** as in [L42](l42-compared-symlink.md), for an inner archive in a source of over 65,536 entries that is published without `--delete`.
- **Cause:** a collapsed directory has no children, so the source seemed to lack the archive, which was recorded as uncompared.
- **Fix:** every path below a collapsed directory counts as compared.
- **Test:** `L261`, which fails without the fix.
