# B609: an unrelated expiry fails `--if-generation`

- **Found by:** an independent test (a model).
- **Symptom:** two files of /pub expired, and a conditional publish of /pub/docs exited with 3.
- **Cause:** a removal is recorded with its paths' common parent, and the condition compares only prefixes.
- **Fix:** the leader marks its whole prefix as uncompared, and such a commit fails a condition only by its changed paths. The rule at the commit follows from catalog format 8.
- **Wrong guess:** that every command should count by its paths. Release 0.5.0 documents the rule of prefixes, and the fault recorder relies on it.
- **Cost:** none. Once the commit log has widened an old record, it counts by its prefix, as every forgotten commit does.
- **Test:** `scripts/test-regressions B609`.
