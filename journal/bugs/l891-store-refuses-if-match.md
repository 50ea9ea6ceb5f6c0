# L891: a store that refuses `If-Match` kept taken-down content, and lost backups their files

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** with status 501 or 412 for each conditional PUT and three origins, the content stayed for 86 s, and the pack was then deleted. While collection was suspended, the content stayed.
- **Cause:** the only other way was deletion, after a timeout that each new collector started again.
- **Fix:** after a failed conditional PUT, the pack is read again. If it is unchanged, it is overwritten without the condition.
- **Cost:** one more read and write of the pack at such a store, and the exposure of [X895](x895-delayed-redaction.md).
- **Test:** `scripts/test-regressions L891`.
