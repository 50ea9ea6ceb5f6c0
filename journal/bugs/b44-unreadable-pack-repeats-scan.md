# B44: one unreadable pack made an edge scan its whole cache every 5 s

- **Found by:** a tester (a model), by reading.
- **Symptom:** every pack of earlier processes was read again, and each takedown waited for that.
- **Cause:** a failure kept the time of the last complete scan from advancing.
- **Fix:** only the packs that have failed are read again.
- **Cost:** none.
- **Test:** `unreadable_pack_causes_no_scan_of_the_others`.
