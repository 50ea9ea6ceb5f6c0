# H609: a list that names a path in `.~tmp~` fails every run

- **Found by:** an independent test (a model).
- **Symptom:** The publish says that the directory lacks a path that it has, and the job keeps the list.
- **Cause:** The scan dropped the name without recording it.
- **Fix:** A list drops the paths that a scan never finds. More generally, no line of rsync's output fails a publish any more: an unknown one, such as an error, leads to a full comparison. Only a file without any known line is refused.
- **Cost:** None.
- **Test:** `scripts/test-regressions H609`.
