# H190: a rehearsal at a member's address blocked the site's recovery

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** after the other two origins crashed, the site refused every request for as long as the rehearsal ran.
- **Cause:** a recovery does not start while any reported origin can win an election, and the rehearsal's sole voter could.
- **Fix:** a rehearsal's quorum does not count beside a disk of the site. The member counts as one with a lost disk. The fence restarts the rehearsal's consensus, which then recovers by itself.
- **Test:** `H190`, which fails without the fix.
