# H44: failed publishes used up the log's reserved space

- **Found by:** the ledger tester (a model).
- **Symptom:** on full disks, no removal or takedown committed after about 100 failed publishes.
- **Cause:** every command of up to 16 KiB could use the last reserved MiB.
- **Fix:** a publish stages files only while a majority has 3 MiB plus the snapshot's size left, and begins only while it has 1 MiB.
  Thousands of removals can still use up the last MiB, unless one of them frees space.
- **Cost:** one round trip to a majority at the beginning of a publish, and for each batch with files.
- **Test:** `H44`.
