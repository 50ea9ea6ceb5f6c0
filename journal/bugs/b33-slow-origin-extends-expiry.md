# B33: one slow origin extended `--delete-after`

- **Found by:** the formats tester (a model).
- **Symptom:** with one clock of three 10 days behind, 3 s became 10 days.
- **Cause:** the publisher added its clock's lead over that one origin to a delay that a majority's time starts.
- **Fix:** it measures the lead over the time that a commit would get.
- **Cost:** one round trip to a majority.
- **Test:** `B33`.
