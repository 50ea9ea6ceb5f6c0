# W905: the rsync job of release 0.5.0 writes files that no list names (open)

- **Found by:** an independent test (a model) of the fix of [W600](w600-interrupted-rsync-hides-changes.md), before its release.
- **Symptom:** the job publishes a local file that rsync excludes, brings back a path after `remove`, and overwrites another directory's version of a path. In release 0.5.0, only a full publish and the fallback for hard links did. The job now warns of each file.
- **Cause:** a list without marks compares the whole directory.
- **Why it stays:** a file that is new to the site and in no line is either such a local file, or one whose line or whose new mode an interrupted rsync has not printed. Without the marks, both leave the same directory, list and site.
  Its status change time separates only the files that are older than the previous run. Not writing it would bring back W600, W601 and W603 for that job.
- **Remedy:** the same `--exclude` for `publish`.
- **Test:** `scripts/test-regressions W905`, an expected failure.
