# B756: a backup in a long path counted as damaged

- **Found by:** an independent test (a model), as a lead.
- **Symptom:** `backup` failed with "unable to open database file", and `restore` called a backup damaged that had been moved there.
- **Cause:** SQLite's Unix layer has buffers of 512 bytes. It resolves symlinks and relative paths first, so neither `/proc/self/fd` nor a working directory avoids that.
- **Fix:** both commands name the limit and the remedy.
- **Cost:** none.
- **Test:** `B756`.
