# H601: a large publish never succeeded over a slow link to the bucket

- **Found by:** an independent test (a model).
- **Symptom:** 384 MiB over 40 Mbit/s failed after 100 s with no object recorded.
- **Cause:** an origin started up to 64 PUTs of 8 MiB, which shared the link and reached their timeout of 50 s together.
- **Fix:** an origin limits its concurrent PUTs of over 128 KiB to 32 MiB more than its link has carried in the last 10 s, and to one request after a timeout. A PUT that times out while others succeed is sent again, up to twice; without that, the case failed in one run of two. A stripe waits for the others as long as they run. A timeout without progress was not possible: the library does not show how much of a body it has sent.
- **Failed attempt:** a limit from the rate of each single PUT, times the number of running ones. The case still timed out, probably because TCP shares a link unevenly and the fastest flow kept raising the limit.
- **Cost:** after 10 s without uploads, the window starts at four PUTs and doubles with each round of them. A link must carry 8 MiB in 50 s. After a timeout during which no PUT has succeeded, the requests that wait fail too, so that an outage does not cost each of them 50 s in turn.
- **Test:** `scripts/test-regressions H601`.
