# B613: `rollback` of 0.4.0 restored a removed nested archive

- **Found by:** an independent test (a model).
- **Symptom:** against a newer origin, it exited with 0 and served the withdrawn files again, even with `--nested-archives keep`.
- **Cause:** `get_archives` no longer listed ended archives, which that command learns nowhere else.
- **Fix:** origins refuse that request with the upgrade step, as part of the fix of [L800](l800-earlier-publisher-misses-lost-file.md).
- **Cost:** see there.
- **Test:** `scripts/test-regressions B613`.
