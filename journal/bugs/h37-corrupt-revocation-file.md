# H37: a corrupt `revoked` file revoked a member

**Found by:** the core tester (a model).

**Symptom:** After one flipped bit, an origin refused a member and could not rejoin.

**Cause:** The file had no checksum, and a damaged name was another valid name.

**Fix:** Each line has a checksum. A damaged or unterminated line is dropped, and the catalog restores it. The file of release 0.3.0 is read and
rewritten.

**Rejected or left:** One checksum for the file would drop every revocation for one bit.

**Cost:** A damaged revocation is not in force on that origin until it has applied its log.

**Test:** `scripts/test-regressions H37`.
