# W602: `--remove-from` is ignored when a list leads to a full comparison

- **Found by:** an independent test (a model).
- **Symptom:** A listed file that the directory still has stays public, with exit code 0.
- **Cause:** That comparison was planned with no list at all.
- **Fix:** The scan itself treats the paths of `--remove-from` as absent, so there is one way into a full comparison and it has them.
- **Cost:** None without that option.
- **Test:** `scripts/test-regressions W602 W512`.
