# H910: after an upgrade, every publish failed if the store answers 403 for an absent key

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** `cannot read ...site-ID.owner: 403 Forbidden` at every origin, while `store status` showed nothing ([B914](b914-failing-marker-goes-unreported.md)). Release 0.5.0 worked with the same key.
- **Cause:** the marker's second object does not exist on a site of 0.5.0, and an origin writes it only after a read has shown that. Amazon S3 answers 404 if the key may list the site's prefix, but Ceph answered 403 (ceph/ceph#68577). The test's proxy stands in for such a store.
- **Fix:** after status 403, a listing of that one key decides whether it is absent. That also lets such a store's missing objects be reported.
- **Cost:** one LIST for each read that gets 403.
- **Test:** `scripts/test-regressions H910`.
