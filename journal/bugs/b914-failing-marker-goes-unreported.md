# B914: a failing marker stopped all publishes, and `store status` showed no problem

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** no origin reported an error while only the marker's reads failed. Release 0.5.0 did.
- **Cause:** since [H606](h606-throttled-objects-go-unnoticed.md), only reads of objects decide whether the bucket is failing, and the report followed that alone.
- **Fix:** an origin also reports a marker that has failed for 5 s. It keeps serving from the bucket.
- **Cost:** none.
- **Test:** `scripts/test-regressions B914`.
