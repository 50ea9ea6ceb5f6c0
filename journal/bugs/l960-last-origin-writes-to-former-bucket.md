# L960: after a switch to a replica, the last origin confirmed publishes to the former bucket

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** two of three origins had been restarted with a copy of the bucket. A publish through the third exited with 0, and its files got 503 once that origin was switched too.
- **Cause:** the proof of [L604](l604-origin-writes-to-replica.md) lasted 60 s, whatever the other origins did.
- **Fix:** the comparison with which an origin starts ends the proofs of the voters that it asks. An upload checks the proof again before it records its objects.
- **Rejected:** a comparison for each upload. It adds two round trips to the bucket and rewrites one key at the rate of uploads. It would not save what is published between the copy and the switch of the majority either.
- **Cost:** one more comparison at each writing origin when another one starts or is refuted.
- **Test:** `scripts/test-regressions L960`.
