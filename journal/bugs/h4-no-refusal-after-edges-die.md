# H4: after edges died, the origin queued fill instead of refusing

- **Found** by the fleet tester (a model). At four times the uplink cap nothing got 503, and 243 of 400 downloads stalled for 10 to 33 s.
- **Cause.** A blob that a worker had served once was exempt from the check of the fill queue, although its edge had died or evicted it, or had delivered only one range. That check also saw only a delay that already existed, so it admitted any burst.
- **Fix.** A request for a segment that has left the origins before, a *refill*, shows that a cache was lost. While an edge's refills are 1 s behind, only blobs served in the last 2 s are exempt. Content that has never left holds its first 4 MiB against a budget of 2 s of the cap.
- **Cost.** During such a delay, files can be refused although an edge has them. A burst of new files above 2 s of the cap gets 503. A simultaneous burst for files that a dead edge had is admitted for its first second.
- **Test.** `scripts/test-regressions H4`: 276 refused, and the longest stall is 4.8 s. Unit tests in `admission/cold.rs` and `connection/served.rs`.

## Failed attempts

Charging only while fill waits admitted a whole burst before its first fill arrived. A budget that refills with time refused 18 of 57 requests of two sequential clients.

The first fix guessed at lost caches from links that ended, and charged every blob that was not served in the last minute while any fill waited. The uplink tester (a model) broke it in five ways, each now a case in `tests/regressions/cases`:

| Bug | Symptom | Fix |
|---|---|---|
| H52 | apt's own pipeline filled the budget | A connection holds one charge, and a pipelined request waits for the earlier responses |
| H53 | Slow clients held 8 MiB for 5 s, long after their fill | 4 MiB, and only while fill waits |
| B29 | Digest responses are never drained on their connection, so they held it too | Both of these |
| H54 | A deleted cache ends no link, so nothing was refused | Refills |
| H55 | One cold image got cached files refused | Refills |

The second fix took a blob for sent once its last segment was, which a reader of ZIP directories causes (H63, found by a tester, a model). It now checks up to 32 evenly spaced segments.
Its twin: an aborted download exempted a new blob for a minute. The exemption now needs a response in progress.

## Unread responses

A response that was kept open unread still exempted its cold blob. The exemption stands for a fill that the earlier response causes anyway, so it now needs a pending fill of that blob at this origin.
Renewing it with a response's progress was rejected, since a trickle would do. Test: `test_unread_responses_disable_cold_admission.py`.
