# L34: one slow clock removed `--delete-after` paths at once

- **Found by:** the ledger tester (a model).
- **Symptom:** with the publisher and one origin on a machine whose clock was behind, the kept paths vanished at the commit.
- **Cause:** the expiry time came from those two clocks.
- **Fix:** the period [counts from the commit](l15-delete-after-upload.md), which a majority's clocks date.
- **Cost:** none. It needs catalog format 5.
- **Test:** `L34`.
