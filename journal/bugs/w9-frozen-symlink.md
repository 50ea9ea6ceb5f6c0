# W9: A symlink through a moving symlink was frozen

- **Found by:** the publishing tester (a model).
- **Symptom:** `1.0/newest.iso -> ../latest/image.iso` kept serving image 1.0.
- **Cause:** the mapper resolved the longest part of the target that led to a published root.
- **Fix:** it resolves only the shortest part that is in a published directory.
- **Cost:** an alias of the root that lies in a published parent must itself be published.
- **Test:** `publishing/test_symlink_through_moving_symlink_is_frozen.py`.
- **The fix's own bug,** read by the scans tester (a model): it also ignored an alias by which the command itself names its source or
  a `--symlink-to` directory, so such symlinks gave 404. A target that starts with such an argument, as written, now maps to its prefix
  (`publishing/test_symlink_through_named_alias_dangles.py`).
