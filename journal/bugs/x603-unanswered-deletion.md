# X603: one unanswered request stopped all deletions for 30 minutes

- **Found by:** an independent test (a model).
- **Symptom:** a taken-down object stayed, and `status` showed nothing.
- **Cause:** a whole listing or deletion had one timeout of 30 minutes.
- **Fix:** each page has 30 s, and each deletion 10 s and 0.1 s for each key. A takedown waits for no other request, and is reported after 15 s.
- **Cost:** none.
- **Test:** `scripts/test-regressions X603`.
