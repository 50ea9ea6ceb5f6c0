# X740: one key that could not be deleted held up the others

- **Found by:** an independent test (a model), by reading the code.
- **Symptom:** the objects of its batch stayed recorded, and later batches stayed in the bucket.
- **Cause:** a deletion ended at the first error of a key.
- **Fix:** each key has its own result, and an object is forgotten once its keys are gone.
- **Cost:** none.
- **Test:** `scripts/test-regressions X740`.
