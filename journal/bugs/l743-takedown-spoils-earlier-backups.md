# L743: a takedown made every earlier catalog-only backup incomplete

- **Found by:** an independent test (a model); the manual listed it as a limit.
- **Symptom:** after a restore, the other files of the same pack got 503.
- **Cause:** the pack was deleted without `store.deletion_delay`.
- **Fix:** the retired pack is overwritten with zeros in place of the content, and kept for the delay ([the loops](../maintenance-loops.md)). It is still deleted if the store refuses that.
- **Cost:** two reads and one write of up to 8 MiB for each pack, and its storage during the delay.
- **Test:** `scripts/test-regressions L743`.
