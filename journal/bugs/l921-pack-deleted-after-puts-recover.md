# L921: a pack was deleted although the store accepted its overwrite again

- **Found by:** an independent test (a model). No release has it in this form.
- **Symptom:** PUTs got 503 for 22 s during a takedown. The pack was deleted after 40 s, and an earlier catalog-only backup restored its other files to 503.
- **Cause:** the last failed redaction decided the deletion, but the next attempt carried it out, 16 s later, without trying again.
- **Fix:** every attempt tries the redaction, and only one that has just failed deletes the pack. A store that refuses PUTs for over 40 s still costs the earlier backups those files.
- **Cost:** one more attempt before the deletion, and the time that it takes to fail.
- **Test:** `L921`.
