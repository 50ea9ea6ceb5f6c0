# X24: `rotate-ca` signed another site's certificates

**Found by:** the tester of the operator's tools (a model).

**Symptom:** With a second site's directory inside the first's, a rotation replaced its CA key, and its administrator could then
administer the first.

**Cause:** `list_credentials` checked no issuer.

**Fix:** It lists only certificates that a CA in the site's `cluster-ca.pem` has signed, expired or not.

**Cost:** None.

**Test:** `scripts/test-regressions X24`, whose scripts fail on 0.3.0.
