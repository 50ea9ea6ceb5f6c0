# L430: A backup succeeded with a damaged page, and could not be restored

- **Symptom:** every `backup` exited with 0, and `restore` refused the whole directory, also with `--accept-data-loss`.
- **Cause:** a download reuses each stored page without reading it. A run read only the trees, not the removed paths or the bucket's locations, and `--catalog-only`
  not even those. `--verify` read the previous catalog's pages, but not those that an interrupted run had left.
- **Fix:** each run reads the new catalog's pages before it replaces `catalog`. With `--verify`, a failure starts an empty store.
- **Cost:** a run reads the whole catalog from the backup's disk, as 0.4.0 does. The origin's work and the download stay proportional to the change. Not measured on a large catalog.
- **Test:** `L430`.
