# B612: `takedown --json` prints text

- **Found by:** an independent test (a model).
- **Symptom:** "withdraw PATH" lines precede the object, and `--list --json` prints no JSON at all.
- **Cause:** both write to standard output whatever the format.
- **Fix:** with `--json` those lines go to standard error, and the list is `{"takedowns": [...]}`.
- **Test:** `scripts/test-regressions B612`.
