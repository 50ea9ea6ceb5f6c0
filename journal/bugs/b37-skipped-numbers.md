# B37: `--if-generation` failed across a restore

- **Found by:** a tester (a model), as a lead; a developer (a model) reproduced it.
- **Symptom:** two jobs at different prefixes named the restored generation, and the second exited with 3.
- **Cause:** the publisher and the state machine took the numbers that [L17's fix](l17-generation-numbers-repeat.md) skips for
  expired generations.
- **Fix:** catalog format 5 records each skipped range, and both leave it out of their counts. A number inside the range still fails.
- **Rejected:** computing the range from the date of the loss. After a second loss, it could cover real generations.
- **Cost:** 16 bytes for each loss, and one more query if a generation follows the named one.
- **Test:** `B37`, which fails without the fix; `skipped_numbers_do_not_count_as_expired_generations`.
