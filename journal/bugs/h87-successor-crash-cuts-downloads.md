# H87: After a sole origin's restart, a crash of the new process cut downloads

- **Found by:** the drains tester (a model).
- **Symptom:** Downloads that had moved to the successor were cut, although the replaced process still ran.
- **Cause:** X36's first fix made it drop every descriptor that it did not use.
- **Fix:** It [drops only those](x36-replaced-origin-offers-descriptor.md) whose downloads have ended.
- **Cost:** That of X36.
- **Test:** `scripts/test-regressions H87`, which fails without the fix.
