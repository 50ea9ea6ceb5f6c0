# H191: a rehearsal's revocations outlived it

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** a machine on which a rehearsal had revoked nodes returned to the site with its `catalog` deleted, as the manual says. It refused those nodes for ever, and so could not rejoin.
- **Cause:** an origin copies revocations to the file `revoked`, outside `catalog`, and never drops one.
- **Fix:** a rehearsal does not write that file.
- **Test:** `H191`, which fails without the fix.
