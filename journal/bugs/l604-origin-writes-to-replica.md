# L604: an origin that named a replica of the bucket wrote there

- **Found by:** an independent test (a model).
- **Symptom:** the publish was confirmed, and its file was not in the site's bucket.
- **Cause:** the only check was that the marker exists, and a replica has it too.
- **Fix:** an origin writes a new nonce, which a majority of the voters must read from their buckets. An origin that they contradict neither writes, deletes nor records damage, and `status` names it.
- **Cost:** one PUT, and one GET at each voter, for each minute in which an origin writes. An origin that starts while only a minority reaches the bucket cannot write. A voter of release 0.5.0 counts as agreeing, and a sole voter has nobody to ask.
- **Test:** `scripts/test-regressions L604`.
