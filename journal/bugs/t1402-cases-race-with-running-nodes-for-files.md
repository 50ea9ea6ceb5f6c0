# T1402: cases raced with running nodes for their files

- **Found by:** a full test run, in which B49's case failed with `Directory not empty`.
- **Cause:** the case deleted `blobs` while its origin created a file there.
- **Same mistake elsewhere:** five more cases delete a running node's directory. Seven read files that they have just listed and that the node may delete, as a takedown does.
- **Fix:** `remove_live_directory` repeats the deletion, and `read_live_file` takes a deleted file for empty. No verdict has changed.
- **Test:** `scripts/test-regressions B49 H89 X17`.
