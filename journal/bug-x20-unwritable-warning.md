# X20: `publish` panicked if it could not print a warning

- **Found by:** the publishing and libraries testers (models).
- **Symptom:** with standard error on a full disk, `publish` exited 101, and a file that had become private stayed public.
- **Cause:** `eprintln!` panics on a write error.
- **Fix:** the publisher and `export` use `print_diagnostic!`, which ignores it.
- **Cost:** none.
- **Test:** `publishing/publish_panics_on_unwritable_stderr.py`.
