# B755: a catalog-only backup exited with 0 although objects were lost

- **Found by:** a developer (a model), by reading.
- **Symptom:** its restore gave 503 for files whose damage the site had already recorded.
- **Cause:** the run did not look at those records.
- **Fix:** it saves the catalog, names the files and exits with 1, as a full run does. It does the same for files that still share an object with taken-down content after a minute, because a site may delete such an object at once.
- **Cost:** with any takedown, a second pass over the objects' records (50,000 files: 0.19 to 0.28 s, against 0.17 to 0.27 s); just after one, a wait of a second or two.
- **Test:** `B755`, and `L600` for the wait.
