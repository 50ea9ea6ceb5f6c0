# X963: a delayed redaction brought a deleted pack back

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** a redaction got 503, and its repetition without `If-Match` was delayed. The takedown of the pack's last file deleted the pack, and the delayed PUT restored that file for good.
- **Cause:** the recheck of [X895](x895-delayed-redaction.md) skipped a pack that was no longer recorded, and followed only a successful attempt.
- **Fix:** each attempt that may have written gets a recheck, which deletes a forgotten pack again. [X965](x965-recheck-is-lost.md) remains.
- **Cost:** one more DELETE for such a pack.
- **Test:** `scripts/test-regressions X963`.
