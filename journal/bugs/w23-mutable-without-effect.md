# W23: `--mutable` was silently ignored

- **Found by:** the tools tester (a model).
- **Symptom:** a path above or below an immutable prefix gave exit 0, and stayed cacheable.
- **Cause:** the option removes only a listed prefix.
- **Fix:** the publish fails and names that prefix.
- **Cost:** none.
- **Test:** `plans::mutable_option_without_effect_is_refused`.
