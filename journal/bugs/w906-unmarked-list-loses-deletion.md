# W906: without the marks, a deletion whose line is lost never reaches the site (open)

- **Found by:** the fix of [L900](l900-unmarked-list-deletes-unlisted-paths.md). Release 0.5.0 has it too.
- **Symptom:** a power loss takes the end of the list. The path that rsync has deleted stays public, and each run warns of it.
- **Also:** a new file, link or directory whose line is lost stays unpublished, with the same warning. It looks like a local one ([W1070](w1070-unmarked-list-writes-recent-local-file.md)).
- **Why no fix is possible:** the directory, the list and the site are the same as after the operator has pruned that file from the disk, and it must then stay.
- **Considered:** the list's creation time, which fixes W905. A deletion leaves no inode, only a new time on its directory, and every file that rsync writes there gives it one too. The job would then delete a pruned package (L900).
- **Remedy:** the marks of the manual's job, or the full publish that the warning advises.
- **Test:** `scripts/test-regressions W906`, an expected failure.
