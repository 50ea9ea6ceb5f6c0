# B81: a repeated `restore` kept a discarded one's `--revoke`

- **Found by:** the recoveries tester (a model). It was a regression from X47's fix.
- **Symptom:** after a restore with the wrong name was moved away and repeated, the origin still refused that edge.
- **Cause:** `restore` added the names to the data directory's `revoked` file.
- **Fix:** that change is undone; X47 had another cause.
- **Cost:** none.
- **Test:** `B81`, which fails without the fix.
