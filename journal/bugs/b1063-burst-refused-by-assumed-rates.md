# B1063: a burst of downloads was refused before any rate was known

- **Found by:** CI, as failures of `B6` on a busy machine. At a load average of 160 to 200, it failed in four of six runs, with 511 to 633 of 5,000 downloads refused.
- **Cause:** a new download counts with 10 Mbit/s until a rate is measured, which takes 1.1 to 2.6 s for a slow client. `B6` passed only while the origin trusted its nominal capacity.
  In one traced run, refusals began at 470 downloads and ended with the first measured rate, after 1.5 s. That fits the estimate that replaces the nominal capacity after one late tag.
- **Wrong guess:** that the test only needed CPU priority. With it, 6 of 12 runs still failed.
- **Fix:** while most rates are unknown and tags are less than 1 s late, a long download that does not fit waits for up to 3 s instead of getting 503.
  `B6` then passed five runs of five at a load average of 140, unchanged.
- **Cost:** if such a burst really exceeds the capacity, its 503s come up to 3 s later, and each waiting request is examined every 10 ms.
- **Test:** `scripts/test-regressions B1063`: 632 of 2,000 downloads got 503 at once without the fix.
