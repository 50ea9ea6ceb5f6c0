# W14: `get --output /dev/stdout` unlinked a redirected output

- **Found by:** the clients tester (a model).
- **Symptom:** with standard output redirected to a file, `get` exited 0 and wrote nothing to the descriptor.
- **Cause:** `canonicalize` turned `/proc/self/fd/1` into the name of its file, which `get` then replaced by a rename.
- **Fix:** a path that leads to `/proc/PID/fd/N` is written in place. Standard output and error are duplicated, so they keep their
  offsets. Any other descriptor is opened again and truncated, as by a shell redirection to that path: duplicating it would need
  `unsafe`.
- **Cost:** none.
- **Test:** `digest_mode/test_get_replaces_redirected_standard_output.py`.
