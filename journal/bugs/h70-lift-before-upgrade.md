# H70: a takedown that was lifted before the upgrade counted as a lost file

- **Found by:** the upgrades tester (a model).
- **Symptom:** with one origin down, a restarted origin stayed unready and `origins remove` failed. `backup` and `restore` failed too.
- **Cause:** only catalog format 5 [records lifted blobs](h26-lifted-takedown.md).
- **Fix:** the entry that raises the format records the hashes in the descriptions of the retained generations of `takedown --lift`.
- **What remains:** nothing records a lift whose generation has expired. Publishing the file, or taking it down again, ends the problem.
- **Cost:** one pass over the retained blobs, if there is such a generation.
- **Test:** `H70`.
