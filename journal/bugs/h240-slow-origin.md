# H240: a slow origin kept its clients

- **Symptom:** an origin that ran a tenth of the time kept its third of the traffic, and p99 went from 12 ms to between 105 and 290.
- **Cause:** edges chose by the least round trip, so only 250 ms of silence diverted traffic, and nothing moved open connections.
- **Fix:** [outliers among origins](../origin-outliers.md).
- **Test:** `H240`.
