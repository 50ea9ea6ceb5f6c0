# L757: an outage during a takedown cost earlier backups the pack's other files

- **Found by:** a developer (a model), by reading the fix of L600. No release has it in this form.
- **Symptom:** the bucket went down for 30 s just as a pack was to be overwritten. Once it was back, the pack was deleted, and an earlier catalog-only backup restored to 503.
- **Cause:** a pack is deleted once its overwrite has failed for 20 s, and that time ran on during the outage.
- **Fix:** it starts again whenever an attempt cannot begin, as when it cannot read the marker. A first fix did that only at the overwrite, which no attempt reaches during an outage.
- **Cost:** none.
- **Test:** `L757`.
