# B733: a brief spell of NoSuchBucket had an intact object reported as damaged

- **Found by:** an independent test (a model).
- **Symptom:** the record stayed until the next round of collection, and for good while collection was suspended.
- **Cause:** the spell could end between the failed read and the read of the marker that was to rule it out.
- **Fix:** the object is read again after the marker. A successful read ends a record, and the periodic recheck no longer depends on collection.
- **Cost:** two more GETs for each damaged object.
- **Test:** `scripts/test-regressions B733`.
