# L601: an object that the store kept failing was never reported or replaced

- **Found by:** an independent test (a model).
- **Symptom:** SeaweedFS cut each GET of an object with a bad checksum. The file got 503, `status` showed nothing, and a publish uploaded nothing.
- **Cause:** only status 404 and a wrong hash counted as damage, and every other error as an outage.
- **Fix:** a failed read starts an examination in the background, and so does one whose object has not answered for 3 s. Four failures over 3 s, with a successful read of another object between each two, are damage. The scrub, the move and the rewriting of packs use the same rule, and the scrub continues after an error.
- **Cost:** a fault of part of the store is reported as damage, so a publish uploads those files again. The record refuses no request by itself, and ends at the next successful read.
- **Test:** `scripts/test-regressions L601`.
