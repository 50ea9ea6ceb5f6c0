# W251: the other hard links of a listed file keep their old state

- **Found by:** an independent test (a model) of [change lists](../change-lists.md).
- **Symptom:** after `chmod 600` upstream, `--itemized-from` withdrew one link of the file and left the others public. After `rsync --inplace`, the others kept the old content.
- **Cause:** rsync changes the inode through its first link, and then finds the others up to date.
- **Fix:** if a file with a new mode or replaced content has more links than the list names, the publisher reads the status of the whole tree and adds them.
- **What remains:** a file that also has links outside the directory causes that search without need. `--files-from` adds no links, since its user names the paths.
- **Test:** `W251`, for a mode and for content.
