# B639: `restore` called an unreadable backup damaged

- **Found by:** an independent test (a model).
- **Symptom:** each run as root withdrew the access that the origin's user had been given. `restore` then advised `--verify` against a site that no longer ran, or `--accept-data-loss`.
- **Cause:** each run reset the mode of `pages-N`, new content had mode 0600, and any read error counted as damage.
- **Fix:** a run changes no existing mode, and new files get the owner and group access of `catalog`. A denied read is an error that names its path.
- **Cost:** five system calls for each new file, only in a backup that is shared.
- **Test:** `B639`, also with an unreadable page store and blob.
