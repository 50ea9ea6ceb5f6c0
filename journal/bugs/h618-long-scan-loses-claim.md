# H618: a scan of over 10 minutes outlasts its claim

- **Found by:** an independent test (a model).
- **Symptom:** in a busy archive, `publish --delete` blocked the other job for 586 s, lost when its scan ended, and then claimed the archive again.
- **Cause:** each attempt repeats the whole scan inside the claim's 10 minutes.
- **Fix:** after a scan of over 10 s, the next attempt keeps it, and reads only the directories that the plan or the site changes. See [claims](../claims.md#busy-archives).
- **Cost:** three requests after such a scan, and the comparison stays in memory during the upload.
- **Test:** `scripts/test-regressions H618`; the original case needs `--manual` and 11 minutes.
