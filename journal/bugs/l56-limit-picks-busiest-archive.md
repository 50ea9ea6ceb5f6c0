# L56: L50's fix expired a quiet archive's generation

- **Found by:** the retention tester (a model). No release has the bug.
- **Symptom:** at `max_generations`, a `remove` across two archives expired first.
- **Cause:** an archive that only enclosing publishes change had the fewest commands, and so got all their generations.
- **Fix:** each archive's count includes every generation that changed it.
- **Cost:** none.
- **Test:** `L56`, which fails without the fix.
