# H4: after edges died, the origin queued fill instead of refusing

- **Found** by the fleet tester (a model). At four times the uplink cap nothing got 503, and 243 of 400 downloads stalled for 10 to 33 s.
- **Cause.** A blob that a worker had served once was exempt from the check of the fill queue, although its edge had died or evicted it, or had delivered only one range, or passthrough had bypassed the edge. That check also saw only a delay that already existed, so it admitted any burst.
- **Fix.** A blob is exempt only if edges have delivered its size within the last minute, and no link has ended or fallen silent since. Other responses hold their first 8 MiB against a budget of 2 s of the cap, while fill waits or if the blob has never left the origins.
- **Failed attempts.** Charging only while fill waits admitted a whole burst before its first fill arrived. A budget that refills with time refused 18 of 57 requests of two sequential clients, and would limit a site to one origin's cap. The charge therefore ends when the bytes are drained.
- **Cost.** While fill saturates the uplink, rarely requested files can be refused although an edge has them. A burst of new files above 2 s of the cap gets 503. A simultaneous burst for files that a dead edge had is still admitted until its first fill waits.
- **Test.** `tests/regressions/cases/h4.txt`: 297 refused, and the longest stall is 2.1 s. Unit tests in `admission/cold.rs` and `connection/served.rs`.
