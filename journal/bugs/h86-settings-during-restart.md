# H86: `settings` during a restart put the whole site under the resume guard

- **Found by:** the records tester (a model).
- **Symptom:** afterwards, a range without a validator got 412 for every file.
- **Cause:** an origin that had not replayed its log took its lack of a quorum for catalog format 2, and proposed that format's undated command.
- **Fix:** it passes a read barrier before it chooses the command.
- **Cost:** one barrier for each `settings` command.
- **Test:** `H86`.
