# W42: One wrong clock dated a loss of history

- **Found by:** a tester (a model), as a lead; a developer (a model) reproduced it.
- **Symptom:** with one clock of three 10 days behind, `recover --accept-data-loss`, `restore` and a second `bootstrap` gave a file
  the date of its lost version, or an earlier one. With that clock ahead, every date stayed 10 days in the future.
- **Cause:** `RecordHistoryLoss` had the time of the origin that proposed it.
- **Fix:** it has the median time of the origins that answer, and of two middle times the later one. `restore` runs on one machine, so
  the first recovery after it, which waits for all origins, records the loss again.
- **Limit:** a sole origin has no other clock, and origins of release 0.3.0 report none. A `restore` under a clock that is ahead still
  leaves dates in the future, which costs downloads but gives no wrong 304.
- **Cost:** two requests to each origin, one of them new. A restore's hour counts from the site's first start.
- **Test:** `W42`, which fails without the fix.
