# L260: a change list removes a path below an excluded directory

- **Found by:** an independent test (a model) of [change lists](../change-lists.md).
- **Symptom:** with `--exclude /local/`, the line `*deleting   local/a/b` withdrew `/local/a/b`, which `--delete` keeps.
- **Cause:** a pattern is tested against one path, and descendants inherit the result from the scan. A list scans only the parents of its written paths.
- **Fix:** the parents of each listed removal are classified too. A secret is still withdrawn.
- **Test:** `L260`.
