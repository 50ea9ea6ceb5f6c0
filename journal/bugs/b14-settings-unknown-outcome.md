# B14: `settings` exited with 1 and took effect later

- **Found by:** the follow-up tester (a model).
- **Symptom:** the command failed while a majority could not store its entry, which committed afterwards.
- **Cause:** every failure had exit code 1.
- **Fix:** `settings` and `edges set` cancel their request when they give up, and exit with 4 if that fails.
- **Failed attempt:** exiting with 4 after any attempt without a definite refusal did so whenever one origin was paused.
- **Cost:** a failure takes up to 10 s longer, and a cancellation makes concurrent commands for that subject fail.
- **Test:** `consensus/test_failed_settings_take_effect_later.py`.
