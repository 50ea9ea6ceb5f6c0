# W725: a `takedown` that loses a conflict withdraws the file's replacement

- **Found by:** an independent test (a model).
- **Symptom:** while `takedown` waits at its prompt, the named file is replaced by a corrected one and another file is taken down. After the answer it exits
  with 0, the corrected file gets 404, and the copies that the prompt has named still serve the old content. That breaks PUB-14.
- **Cause:** any two takedowns conflict, and `plan_takedowns` in `crates/publisher/src/takedown.rs` looks the paths up again in each attempt.
  `TakedownConfirmation` remembers the confirmed paths, but not their content. By reading, a long search for copies opens the same window without a prompt.
- **Fix:** the command resolves its paths to content once, and later attempts take down that content.
- **Cost:** none.
- **Test:** `takedown/test_repeated_takedown_withdraws_replacement.py`.
