# B603: a file with a recorded loss of a later key got status 200 and a cut body

- **Found by:** an independent test (a model).
- **Symptom:** each request got 8 MiB and a closed connection, although `store status` reported the file.
- **Cause:** the lookup before a response fetched only its first segment.
- **Fix:** it also fetches the segment that is recorded as damaged, or one of the same key, if the range has it. It does not trust the record, so a fault that has ended costs no 503.
- **Cost:** one lookup in the catalog for a response of several segments that is not fully cached. The catalog records one segment of a file, so a range that has only another lost key is still cut.
- **Test:** `scripts/test-regressions B603`.
