# L966: during an upgrade, an audit deleted the last good copy of an object that nothing had read

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** a leader of release 0.5.0 moved the site to a bucket that stored one object with a wrong bit. An upgraded origin deleted its copy too.
- **Cause:** the audit checks only an object's size, and relies on the leader's reading ([L610](l610-move-deletes-last-good-copies.md)), which 0.5.0 lacks.
- **Fix:** until the catalog has format 8, the audit reads the object. A copy that no audit has reached by then gets only the check of size.
- **Cost:** after a move in a mixed cluster, each upgraded origin reads the site once.
- **Test:** `scripts/test-regressions L966`.
