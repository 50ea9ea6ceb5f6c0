# W21: `rollback` and `hold` at a symlink did nothing

- **Found by:** the tools tester (a model).
- **Symptom:** `rollback --prefix /debian/dists/stable --hold` exited 0, restored nothing and stopped no publish.
- **Cause:** both looked only at the symlink's own entry.
- **Fix:** they fail and name the target, unless the rollback moves the symlink.
- **Cost:** `hold` alone no longer pins a symlink.
- **Test:** `plans::rollback_and_hold_refuse_a_symlink_that_has_not_moved`.
