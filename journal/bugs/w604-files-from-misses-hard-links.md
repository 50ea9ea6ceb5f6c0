# W604: `--files-from` leaves a file's other hard links public or outdated

- **Found by:** an independent test (a model).
- **Symptom:** After `chmod 600` or a write in place, only the listed link changes on the site.
- **Cause:** Only rsync's lines started the search for links.
- **Fix:** A listed file with unlisted links starts it if the site has that path or the file is private. Only links that the site has are added, because a list may be all that its user wants published.
- **Cost:** Such a list reads every directory. A public file that is new to the site does not, so a write through such a new link still needs the older links to be listed.
- **Test:** `scripts/test-regressions W604`.
