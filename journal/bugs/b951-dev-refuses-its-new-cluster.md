# B951: `splitkey dev` failed after its nodes' directories were deleted

- **Found by:** the tester of the cluster identity's fixes (a model).
- **Symptom:** with a state directory that had kept only its CAs and credentials, `dev` exited after 20 s with "the origin belongs to another cluster". Release 0.5.0 started, unless the edges had kept their records.
- **Cause:** `dev` bootstrapped a new cluster, which the records of the administrator and the edges refused.
- **Fix:** it declares every cluster but its first a replacement, as `bootstrap --replace-site` does.
- **Cost:** one log entry in that case.
- **Test:** `B951`.
