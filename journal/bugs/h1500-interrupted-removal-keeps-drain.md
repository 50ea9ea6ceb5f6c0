# H1500: an interrupted `origins remove` leaves its origin drained for a minute

- **Found by:** an independent test (a model) of the fix for H637.
- **Symptom:** after Ctrl-C and the removal of the site's other origin, the edge reset every client for about 45 s.
- **Cause:** the drain had a fixed duration of 60 s, and admitted connections only during the first 15 s.
- **Fix:** the drain is a lease of 5 s, which the command renews each second.
- **Cost:** one request a second during a removal. If the command stalls for 5 s, the origin takes clients until the next renewal.
- **Test:** `scripts/test-regressions H1500`.
