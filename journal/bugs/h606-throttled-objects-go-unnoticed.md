# H606: a bucket that throttled the objects but not the marker never counted as failing

- **Found by:** an independent test (a model).
- **Symptom:** each request waited for 6 s and caused about 70 GETs, and `store status` showed no problem.
- **Cause:** an answer for the marker ended the failure of all reads.
- **Fix:** the probe reads one byte of a random intact object, and prefers one that is not being examined. The marker stands in only where there is no such object.
- **Cost:** a failing origin reads a few pages of the catalog for each probe.
- **Test:** `scripts/test-regressions H606`. The tests' proxy counts probes apart from the GETs that clients cause.
