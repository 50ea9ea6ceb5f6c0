# L754: `--verify` replaced the damaged catalog of a lost history

- **Found by:** a developer (a model), by reading.
- **Symptom:** one unreadable page, even for a moment, let it erase the only copy of lost blocks or settings, or a catalog-only backup of another site.
- **Cause:** it checked only that the site had every blob of the directory.
- **Fix:** the catalog file has the log history beside the pages, and the site's log must continue it.
- **Cost:** after such a restore, the operator names another directory.
- **Test:** `L754`.
