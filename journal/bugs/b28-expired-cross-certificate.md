# B28: an expired cross-certificate made a working site report an outage

**Found by:** the handover tester (a model).

**Symptom:** After H22's fix, a chain that ended with an expired cross-certificate of its root gave `/ready` 503, an outage in
`status`, and refused `restart` and `reload`, while clients accepted it.

**Cause:** The fix counted the dates of every certificate. Which ones a client needs depends on its roots.

**Fix:** Only the leaf and its issuer decide readiness, the status and `restart`. For a certificate above them `doctor` warns, and
`reload` refuses it unless it is in use already.

**Cost:** If clients do need an expired certificate above the issuer, only `doctor` shows it.

**Test:** `scripts/test-regressions B28`.
