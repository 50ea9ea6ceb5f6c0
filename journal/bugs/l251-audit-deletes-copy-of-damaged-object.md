# L251: after a move, an audit deleted the last copy of a file that the bucket was known to lack

- **Found by:** an independent test (a model), from reading the code.
- **Cause:** once the phase was `Bucket`, an audit deleted every local blob that was not reserved. An origin that had been down did so even after the scrub had
  recorded the loss of an object.
- **Fix:** an audit keeps the damaged blobs. `splitkey store move local` then replicates them again.
- **Remains:** a loss that is not recorded yet protects no copy, and a kept copy is not uploaded automatically.
- **Test:** `scripts/test-regressions L251`.
