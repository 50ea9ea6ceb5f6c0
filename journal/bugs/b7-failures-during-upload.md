# B7: A publish failed although a majority ran

- **Found by:** the publishing, storage and followups testers (models).
- **Symptom:** exit 1 at a second origin's failure, when the holder of a resumed upload died, and beside a takedown.
- **Cause:** healthy transfer time counted against the timeout; missing blobs were looked for once; the commit demanded copies of
  a blob that the origins were deleting.
- **Fix:** an attempt that has transferred for a second restarts the timeout, up to 8 times. A refused commit uploads what its
  origin lacks. The commit skips taken-down blobs.
- **Cost:** a transfer that always fails at its end is repeated up to 8 more times.
- **Test:** `scripts/test-regressions B7`.
