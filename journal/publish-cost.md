# The CPU time of a small publish

## Problem

A publish of two 4 kB files cost eight origins in two regions 67 to 80 ms of CPU time together, so 20 a second cost more than all daily traffic. The target was 25 ms.
The profile is flat. A publish woke a thread about 600 times, at 50 to 100 µs each on these guests, so we counted causes instead.

| For one publish, on all origins | Before | Now | Needed |
|---|---|---|---|
| TLS connections of the command | 9 | 2, and 8 probes without TLS | 1 |
| Rounds of read barriers | 13.6; 15.8 with a bucket | 2.3; 3.4 with a bucket | 1 |
| Log entries; rounds in which an origin syncs them, with two `fdatasync` each | 3; 3 | 3; 2 | 2 rounds |
| The same with a bucket | 4; 4 | 4; 3 | 3 rounds |
| Readings of the voters' clocks | 1 | One a second | |
| `fsync` of blobs and their directories; threads started for them | 32; 32 | 32; 0 | 20, for the voters |
| Blocking tasks to apply an entry, and to free the old state, on each origin | 3 and 3 | 2, and 4 a second | 2 |
| Changes of the catalog that wake the control threads, on each origin | 3, each for about 20 tasks and every edge's polls | 0 | 0 |
| Rounds of repair on each origin | 10 a second | 2 a second | |
| SQLite transactions | None. Pages are written with the snapshot, once for each MiB of log | | |

The barriers are measured, with those of the read, and the rest is counted from the code. Audit, expiry, collection and page flushes were each under 0.5% of the samples. A run of 12 s does not reach their steady state.

## The survey

A command must hear from every listed address, because any of them may lead to a [replacement](cluster-identity.md).

| Option | Result |
|---|---|
| Reuse a survey for a second | It helps only a host that publishes many times a second, and leaves that second unguarded |
| The nearest origin asks its members, and returns their socket addresses | Built. A model that reviewed it found two holes: an established connection says nothing about where a new one leads after a load balancer is switched, and a revoked origin could vouch for all others. Its timeout also made a busy cluster pay for both ways |
| A new TCP connection to each address, with a hash of the command's record (chosen) | No signature and no barrier. A forged match does no more than a refused connection |

The first build of it failed `L613`: origins that matched sent no report, so the verdict did not count them as the former cluster.

## Measurements

Eight origins in two regions and four edges on one machine, without added delay, at 20 publishes a second for 10 s. Each publish was read back, and the idle time is subtracted.
The builds are optimized without LTO. The load average was 180 to 290 on 32 cores, so the times are rough and the wake-ups less so. **The target is missed.**

| Alternating runs, origins on six reserved cores | Before, ms | Now, ms | Wake-ups before | Now |
|---|---|---|---|---|
| Local blobs | 68.1, 71.6, 76.9 | 40.7, 43.3, 47.7 | 598 to 623 | 441 to 460 |
| A bucket | 69.5, 71.8, 61.2 | 41.5, 40.1, 36.6 | 758 to 782 | 372 to 427 |
| Local blobs, both builds at once on shared cores | 63.1, 66.8 | 36.0, 38.5 | 630, 643 | 435, 453 |

Release 0.5.0, with LTO, took 55.2 and 61.2 ms with 603 and 585 wake-ups. The counts omit threads that have ended, and so the 32 that a publish used to start.

The median latency followed the machine's load. In the alternating local runs it was worse: 444, 139 and 264 ms against 136, 120 and 252. With both builds at once it was 254 and 164 ms against 397 and 185,
and with a bucket 157, 165 and 467 against 225, 256 and 542. Two files are now synced in turn, which a slow disk may show.

| Step, one run each | ms |
|---|---|
| Before | 56.9 |
| No threads for syncs, at the same time | 52.2 |
| Also the delegated survey, at the same time; it mostly timed out | 49.9 |
| Also one round for `Begin` and `Prepare`, shared clocks and batched freeing, later | 43.0 |

The probe and the quiet control threads were measured only with all the rest, and with the edges' single poll of the tables.

## What stands in the way

A profile with the rejected delegation showed that each origin which only follows took about 4 ms, so eight of them take most of the time.

| Part of all samples | Why it stays |
|---|---|
| Creating and syncing two files on each origin, 18% | One pack would halve it, but a start reads every pack's table, and 20 publishes a second make millions |
| Two `fdatasync` for each round of the log, 8% | The second tells damage from a torn write |
| The consensus thread, 26% | Five messages for each follower: two appends, their commits and the acknowledgement |

Not tried: learners could sync lazily, a small command could do without its second connection, and one request could replace about ten queries.

## Unchanged publishes

Release 0.5.0 reads a source in batches, and waited after each for one thread of an origin to hash its directories and count its copies. With development builds of both and 500,000 files, the publisher's
CPU time was 6.4 s against 5.5 s for 0.4.0, the origins' 1.1 s against 0.5 s, and the elapsed time 10.7 to 12.3 s against 4.4 to 6.4 s, at load averages of 150 to 230.
So the CPU time explains little of it, and by reading the rest is waiting. A batch is now four queries, and the next batch is read meanwhile.

A wrong guess was that the later builds differ only in this. On tmpfs they read every file at each publish ([W609](bugs/w609-hash-cache-hides-change.md)), so a benchmark there no longer measures the hash cache.

| 500,000 files on ext4 in memory, in turn, load average 190 to 280 | Seconds |
|---|---|
| Development build of 0.4.0 | 4.0, 3.2, 4.2, 1.9 |
| Of 0.5.0 | 12.3, 12.1, 4.0, 2.5 |
| With this change | 20.5, 11.1, 2.7, 3.2 |
| Optimized, before | 16.5, 8.9, 4.4, 1.5 |
| Optimized, with this change | 9.1, 6.5, 3.6, 1.2 |

The noise exceeds the differences, so [B804](bugs/b804-slower-than-0-4-0.md) stays open until an idle machine has repeated this. The count of copies, which 0.4.0 lacked, doubles the origins' time and must stay.
