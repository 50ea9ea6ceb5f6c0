# H702: a command with many changes and one distant file starves in a busy archive, despite its claim

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** while a job adds files to `/repo/current`, `remove /repo/old /repo/current/bad.deb` exits with 3 after 20 s if `old` has 50,000 files, and so does the same `--remove-from` list
  (ARC-2, ARC-3). No publish touches those paths. Two separate commands take under 2 s.
- **Cause:** the draft records each removed file, children first. Past `MAX_COMPARED_SIZE`, `SubtreeSet::limit_size` cuts every member to one depth, so `/repo/current` stands for `bad.deb`.
  `list_claimed_paths` inserts the two compared paths first, so its set never widens. The claim thus does not stop the publishes with which the commit conflicts.
- **Same mistake elsewhere:** by reading, a `--files-from` list that replaces over 2,000 files of one directory and one file at the same depth elsewhere.
- **Fix:** `ClaimedPaths::from_changes` builds the claim from the catalog's own footprint of the changes, so both widen alike.
- **Cost:** one pass over the changes in the publisher.
- **Test:** `scripts/test-regressions H702`. Its list has gained `--max-delete`, because the deletion guard now applies to lists.
