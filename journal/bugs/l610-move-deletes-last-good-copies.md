# L610: a move to the bucket deleted the good copies of a wrong or lost object

- **Found by:** an independent test (a model).
- **Symptom:** `store move bucket` exited with 0, every origin deleted the file, and it got 503.
- **Cause:** the move compared sizes once, right after each upload, and an audit trusted the catalog.
- **Fix:** the last pass of a move reads every object back. An audit asks the bucket for the size of an object just before it deletes a retained copy, and uploads the copy otherwise. Rewritten packs are read back too. See [the design](../last-good-copy.md).
- **Cost:** a move reads the site from the bucket once, and each origin sends one HEAD for each key. While the bucket fails, local copies stay.
- **Test:** `scripts/test-regressions L610`.
