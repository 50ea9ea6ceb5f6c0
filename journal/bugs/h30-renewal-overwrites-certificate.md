# H30: a renewal overwrote a reissued certificate

**Found by:** the operations tester (a model).

**Symptom:** A renewal between the copy of a reissued certificate and the reload put back one of the old CA, and the edge was cut
off after `finish`.

**Cause:** The renewal wrote the file without checking that it still held the certificate that was renewed.

**Fix:** If the file has another valid certificate of the same name and role, the renewal loads that one instead.

**Rejected or left:** A copy in the instant between that check and the rename is still overwritten; the tools that copy take no
lock.

**Cost:** None.

**Test:** `scripts/test-regressions H30`, whose scripts fail on 0.3.0.

## Still open

The overwritten copy needs a race of microseconds, and has no test.
