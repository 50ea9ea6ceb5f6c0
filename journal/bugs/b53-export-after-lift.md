# B53: one absent file made `export` omit intact ones

- **Found by:** the runbooks tester (a model).
- **Symptom:** after `takedown --lift`, the export of a generation with that file named only a hash, and omitted other files too.
- **Cause:** an origin refuses a whole pack for one blob that no origin has.
- **Fix:** `export` first writes all files that are not lost, and then names each that it cannot get. It still exits with 1, because the tree is not exact.
- **Cost:** one more request.
- **Test:** `B53`.
