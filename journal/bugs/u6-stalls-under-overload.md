# U6: admitted downloads stalled on an overloaded origin

- **Found** in the release-day runs: 1,176 downloads stalled for up to 8 s in a new origin's first 30 s.
- **Cause.** Admission trusted the nominal 6 GB/s for each thread until the threads had been busy for 5 s. A slower origin admitted twice what it could tag meanwhile. An origin that runs 5% of the time reproduces it, and setting the nominal rate to its real one removes most of it.
- **Fix.** Once tags are late, the measurement replaces the nominal rate within half a busy second.
- **Rejected.** A shorter time for every origin refused clients that could be served ([release day](../release-day.md#admission-follows-the-reserves)).
- **What remains.** Downloads admitted before the first late tag can still stall for 2 to 3 s. The stalls at 300 cold edges were not reproduced: they need more machines, and coincided with a region that lacked CPU time.
- **Test.** `scripts/test-regressions U6`, still an expected failure.

| Two runs each, on a busy machine | Admitted | Stalled for over 2 s | Longest stall, s |
|---|---|---|---|
| Before | 332, 334 | 323, 311 | 5.7, 4.6 |
| The real rate as the nominal one | 135, 135 | 27, 26 | 2.6, 2.7 |
| 1 busy second for every origin | 126, 146 | 16, 35 | 2.4, 2.9 |
| The fix | 131, 143 | 0, 8 | 1.7, 2.3 |

## A prompter measurement

The measurement reached admission after a sample of 500 ms, half a busy second and a tick of 500 ms. A request for a long download now measures the capacity itself while its link's tags are late,
with the sample in progress, and a tenth of a busy second suffices. Alternating runs of the test's load:

| | Admitted in the first 2 s (three runs) | Longest stall, s (six runs) |
|---|---|---|
| Before | 117, 65, 112 | 2.6, 1.3, 2.4, 2.1, 2.0, 2.5 |
| After | 80, 68, 77 | 1.5, 1.7, 1.4, under 2 twice, 2.4 |

So the case still fails at times. The 60 to 70 downloads of the first second are admitted before any tag is late, and each needs up to 3 s of tags at once. The next step is to count that
initial debt against the measured rate. The run with 24,000 clients was not repeated.

## An earlier signal

A sweep counts as late only once the duration of its refill has passed too, 0.8 s for a new download. `experiments/peak-misses/early-lateness.patch` lets admission trust the measurement 250 ms after
a missed deadline. Alternating runs of the test's load for 15 s, at a load average of about 300:

| | Committed after 2 s, over the measured capacity | Stalled for over 1 s, of about 100 | Longest stall, s |
|---|---|---|---|
| Without it | 1.7, 2.3, 2.6 | 55, 44, 73 | 2.1, 2.4, 2.6 |
| With it | 1.9, 2.7, 2.9 | 57, 34, 57 | 2.5, 2.0, 2.6 |

It gains nothing, and was not kept. Without CPU priority, both stalled for up to 5 to 6 s. This origin tags 50 to 90 MB/s, under 2% of the nominal rate, and a second's arrivals are twice what it can carry.
Only a lower first guess would refuse them in time, and that [refuses bursts](../release-day.md#admission-follows-the-reserves) on every healthy origin, whose retries wait 1 to 5 s.
An origin with a whole core has [no stall](../peak-misses.md#overload).

## Shorter downloads

At [three times the tag capacity](../overload-limits.md), 474 downloads were admitted for a capacity of 306, and 11 stalled for up to 6 s. A quarter of them were ranges of under 64 MiB, which only a lateness of 2 s
refused. At so low a rate of admissions every new prefix also counted as light, which made that 8 s. A new prefix now counts with the cost of its request, and while tags are late and such
downloads are many, those over 16 MiB are admitted by the committed demand too. That does not change the first second of a new origin, so the case remains a race.
