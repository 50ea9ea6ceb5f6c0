# B612: `takedown --json` prints text (open)

- **Found by:** an independent test (a model).
- **Symptom:** "withdraw PATH" lines precede the object, and `--list --json` prints no JSON at all.
- **Cause:** both write to standard output whatever the format.
- **Untried remedy:** print those lines to standard error, and the list as JSON.
- **Test:** `scripts/test-regressions B612`, an expected failure.
