# W250: a directory that becomes public is published without its content

- **Found by:** an independent test (a model) of [change lists](../change-lists.md).
- **Symptom:** a release reaches the mirrors in a private directory, whose mode changes on release day. `--itemized-from` then published an empty directory, with a warning and exit code 0.
- **Cause:** rsync lists only `.d...p..... 41/`. The lines of the files were in an earlier list, whose publish skipped them.
- **Rejected:** reading every directory whose mode changes. A list has no hash cache, so a `chmod g+w` of the root would hash the whole tree.
- **Fix:** if the site lacks a directory whose mode has changed, everything below it joins the list.
- **Test:** `W250`.
