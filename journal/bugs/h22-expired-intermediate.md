# H22: an expired intermediate passed every check

**Found by:** the monitoring and operations testers (models).

**Symptom:** Every client failed after a successful `reload`. A `reload` that could not reopen a log exited 1, but had replaced
the certificates.

**Cause:** Only the leaf's dates were read. `Result::and` evaluated both steps of a reload.

**Fix:** The dates of the leaf's issuer count too, in `reload`, `restart`, `doctor`, `status` and the metric. A reload stops at its
first error.

**Rejected or left:** Counting every certificate of the chain caused B28, whose file has the rule for the others.

**Cost:** None.

**Test:** `scripts/test-regressions H22`.
