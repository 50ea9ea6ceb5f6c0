# B78: a repeat with `--if-generation` undid a later `--mutable`

- **Found by:** the generations tester (a model). No release has the bug.
- **Symptom:** after `publish --prefix /debian/dists --mutable /debian/pool`, the repeat of a killed `--immutable /debian/pool` exited with 0.
- **Cause:** [L60's fix](l60-immutable-parent-merges-archives.md) left out an option that was already in effect, so no commit overlapped its path.
- **Fix:** only an option for a parent of `--prefix` is left out. A command that reverses that one overlaps the prefix anyway.
- **Cost:** a job whose option names a path beside its prefix counts as a publish at the common parent, as in release 0.3.0.
- **Test:** `B78`, which fails without the fix.
