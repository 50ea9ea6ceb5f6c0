# B75: a revocation removed the edge's counter for invoices at once

- **Found by:** the procedures tester (a model).
- **Symptom:** the bytes since the last scrape were never exported, so the bound was too low.
- **Cause:** an origin removed all series of a revoked edge within a second, and likewise those of its previous region.
- **Fix:** the byte series stay for 5 minutes, and keep following the ledger.
- **Cost:** after a change of region, 5 minutes of the edge's bytes count in both regions. Freezing the old series would lose the bytes before the new one's first scrape.
- **Limit:** the series do not return if the origin restarts within those 5 minutes.
- **Test:** `cases/b75.txt`, which fails without the fix.
