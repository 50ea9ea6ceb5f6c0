# H461: some reserves are still short a minute after an outage (open)

- **Symptom:** 16,000 real downloads ran beside 452,000 simulated ones on 15 origins (commit 57bbffdb). Their edges were cut off twice for 60 s, 55 s apart. The first outage cost only the 18 downloads that began in the 4 s before it. In the second, 51 that were over 2 minutes old also ran out of tags after 10 to 30 s, and about 90 more stalled later.
- **Cause:** probably the following, which the test shows on one machine; the original run was not traced. Only spare capacity refills a reserve. Between the outages 14 origins used about 4 of their 8 cores, but one, which had been losing CPU time to other guests, used 6.5. Edges balance by committed demand, not by reserves, and the simulated load could not leave that origin.
- **Test:** `tests/regressions/relay/test_starved_origin_leaves_reserves_short.py`, a manual case and a race. Without a throttled origin, the bug did not show [with 2,000 downloads on one machine](../peak-misses.md#outages).

## Runs

Commit ba8e48fe, two origins with one worker each, 120 downloads of 1 MB/s and a reserve of 20 s, on 32 cores with a load average of 40 to 100.
The serving origin is throttled with SIGSTOP and SIGCONT. The run time is the requested sleep; the scheduler decides what the origin gets.

| Stop, run time, ms | Outages, interval, s | Downloads stalled for over 2 s in the second outage | Observation |
|---|---|---|---|
| 20, 0.5 to 5 | 15, 14 | 0, 0, 0 | Refilled in time, or returned to the other origin |
| 25, 0.3 and 40, 0.5 | 19, 17 | 0, 0 | Returned to the other origin |
| 20, 0.1 | 19, 17 | **38** | 74 moved for `imbalance` |
| 20, 0.1; the throttled origin returns first | 18, 17 | 0, 0, 0, 0 | The firewall rule also cut consensus, and all downloads left as `not_accepting` or `slow` |
| The same, with only the edge cut off | 18, 17 | 0, 0 | One refilled in time; in the other, all left as `slow` |
| 15, 0.02 (the case) | 18, 13 | **73, 73**, 0, 0 | The first stalls came after 2 and 3 s. Both passes had the lowest load average, and their origin tagged faster |
| No throttle (the control) | 18, 13 | 0, 0 | |

In the case's two failures, the throttled origin tagged 130 to 250 MB/s, against 120 MB/s that clients read at first, yet reported a demand of only 0.18 to 0.37 of its core.
The edge had moved 32 and 38 downloads when the second outage began, and the other origin was at 0.01. When all 120 move, that origin tags 2.5 GB within about 4 s.

So balancing does react, but gradually, and the reported capacity is above what the origin achieves. The estimate's averaging time of 20 s may explain the latter, since the throttle starts
only 3 s before the first outage; that was not tested. Neither were the default reserve of 2 minutes and an interval of 55 s, which gives balancing four times as long.

## Under load

[Four origins with a small tag capacity](../overload-limits.md#an-origins-death-and-two-outages) reproduce the losses with the default reserve, without a starved origin. After one has died, the two outages lose
no old download at 52% of the original capacity, up to 34 of 266 at 70%, and 164 of 385 at 100%. The cause is the lack of spare capacity. The losses remain with [H628](h628-full-origins-cut-moving-downloads.md) fixed,
so it does not explain them. That page has a failed attempt, and what is left to try.
