# X20: `publish` panicked if it could not print a warning

- **Found by:** the publishing and libraries testers (models).
- **Symptom:** with standard error on a full disk, `publish` exited 101, and a file that had become private stayed public.
- **Cause:** `eprintln!` panics on a write error.
- **Fix:** the publisher and `export` use `print_diagnostic!`, which ignores it. `backup` and `restore` were missed (B26, found by the
  runbook tester, a model); clippy now denies the printing macros in the binary's crate.
- **Cost:** none.
- **Test:** `publishing/test_publish_panics_on_unwritable_stderr.py`, `backup/test_backup_panics_on_unwritable_stderr.py`.
