# W34: Two downloads to one descriptor were mixed

- **Found by:** the packages tester (a model).
- **Symptom:** Under one `3>FILE`, both wrote from offset 0.
- **Cause:** L33's first fix opened the file again, so the caller's offset never advanced.
- **Fix:** `get` duplicates the descriptor.
- **Cost:** None.
- **Test:** `scripts/test-regressions W34`, which fails without the fix.
