# B32: the newest number of `history` failed `--if-generation`

- **Found by:** the formats tester (a model).
- **Symptom:** after one unchanged publish, it exited with 3 each time.
- **Cause:** since the fix of L16 the current generation can have further numbers, which `history` and the summary of `status` omitted.
- **Fix:** both show the current generation under its newest number. A row for the confirmation would have made a rollback to the
  second newest row do nothing.
- **Cost:** that row's number changes with an unchanged publish. The `history` of release 0.3.0 still shows the first.
- **Test:** `B32`.
