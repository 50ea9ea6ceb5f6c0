# X881: a second symlink evades a rule for a path below the first

- **Found by:** an independent test (a model) of the fix of [X611](x611-symlink-evades-rule.md).
- **Symptom:** with `/stable/non-free` denied and `latest -> stable -> releases/12`, the files got 200 below `/latest/non-free`.
- **Cause and fix:** those of [B880](b880-symlink-overrides-exception.md).
- **Test:** `X881`.
