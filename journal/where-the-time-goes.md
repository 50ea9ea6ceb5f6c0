# Where the time goes

## Questions for separate machines

One machine cannot answer these, because its nodes share caches, memory bandwidth and a scheduler, and have no round trips.

1. With 8 origins and 300 edges across a wide area, where does each phase of the main job spend its time, and how far is it from the hardware's limit?
2. How many gigabytes does an origin CPU-second deliver on daily traffic there, beside nginx on the same machines?
3. At which request rate does the fleet stop growing linearly?
4. Do 32 origins and 1,000 edges start, idle and restart without a storm (H244)?

For release 0.5.0, each with the leader killed, an origin slowed and a region of edges lost, beside 20 publishes a second into a bucket. One machine has too few cores for the clients of any of them.

5. Do 8, 16 and 32 origins answer 300,000 requests and 50,000 handshakes a second?
6. Do 128 origin cores tag 500,000 downloads of 10 Mbit/s within 20 Gbit/s?
7. Do 1,000 cold edges keep the origins' share and p99? Does H300 still show?
8. Is the answer to question 2 the same in three alternating rounds, and with clients on other machines than their edges?
9. Do the misses of the runs at a tenth of release day's size remain?

For release 0.5.1. On one machine, wake-ups are cheaper and no network saturates.

10. What do an origin's threads do on daily traffic, and why do requests get 503 at 300,000 a second (H803)? One region of four origins with half of the edges and rates answers both.
11. With silent edges, what are the answers to questions 2 and 5 at full size, in rounds that alternate with release 0.5.0? Does a revocation reach 1,000 edges within 2 s?

## Set-up

8 origins of 8 cores in two regions, 90 ms apart. 300 edges in 30 regions run two to a machine, with their clients on loopback. A third each are 20 ms from the first origins, 20 ms from the others, and 100 ms from those.
Regions of one third have no delay between them. All machines are guests (AMD EPYC, AVX-512) whose tunnelled network (MTU 60,000) runs on their own cores: one receives at most about 200 MB/s, and its tunnel is one thread.
Edge machines have 2 cores, or 4 in the rows marked *. Builds have thin LTO. Each row is one run of `scripts/scale` with `--phase`, and `phases` prints its figures.

Daily traffic is `bench-deployed`'s `packages` at 1,750 requests a second (1.4 GB/s) for 30 s, from a tree of 1.8 GB, with a publish every 10 s. No response was wrong or stale, and no session failed.

## First table: commit fe21d6ab

Shares of time are means until 90% had finished. *Computing* is user time of splitkey and the clients. *Sending* is all system time and the tunnel. *Disk* is the time in which some task waited for I/O. Stolen time counts as waiting.

| Phase | Half, 90%, last | Limit, and how it is counted | Requests: p50, p99 | Computing, sending, disk, waiting | Why the last were last |
|---|---|---|---|---|---|
| Start of the fleet* | 3.2, 6.7, 6.7 s | 1.5 s for the origins, plus 4 round trips: 2 s | | Edges 2, 10, 0, 88%: for the membership | An edge is ready after one poll without a change, or after 5 s. Joins never pause in a large fleet |
| Publish of 1.8 GB; of 5.5 GB* | All origins within 1 s; 14.4 s; 39.0 s | One copy at 200 MB/s: 9 s; 27.5 s | | Origins 4, 25, 0, 71%: for the network | No tail. The publisher hashes for 2 and 5 s before it sends |
| Cold daily traffic | 29.7, 30.4, 40.4 s | Sessions: 3 round trips, 60 or 300 ms | Session 109 ms, 3.6 s | Origins 2, 7, 0, 91%: for requests | Mirror scans: 100 requests in turn at 100 ms |
| Every edge loads the tree | 37.9, 42.4, 48.5 s | 3.1 GB into each machine: 16 s | | Edges 8, 48, 2, 42%: fill threads wait for a CPU | Stolen CPU time. A third of the samples zero pages on their first use |
| The same with 5.5 GB* | 71.6, 87.7, 108.2 s | 10.2 GB: 51 s | | Edges 8, 33, 1, 59%: for peers | One of the last lost twice the mean to other guests |
| Warm daily traffic | 29.5, 30.2, 39.9 s | Handshake 40 or 200 ms; first byte 20 or 100 ms later | Handshake 46, 229 ms; first byte 26, 124 ms; session 90 ms, 1.6 s | Origins 2, 6, 0, 92% | Mirror scans |
| The same from nginx on the origins' machines | 30.0, 33.7, 50.6 s | The same | 47, 262 ms; 23, 131 ms; 104 ms, 4.1 s | 1, 11, 0, 88% | Large files over 100 ms |
| Warm for 40 s; the leader is killed, then the busiest origin is paused for 15 s | 39.9, 40.3, 50.1 s | The same | 48, 754 ms; 27, 199 ms; 112 ms, 1.9 s. 36 of 11,801 sessions reconnected | Origins 2, 6, 0, 92% | The kill does not show. For 10 s of the pause, p50 is 313 ms |
| Peak*: 200,000 downloads at 4 Mbit/s for 80 s; the leader is killed | 100 GB/s from second 30 | Offered 100 GB/s | Package 80, 422 ms; longest stall 1.5 s; 1 download cut | Origins 51, 19, 0, 30%; edges 21, 29, 2, 48% | No tail |

The peak has the full number of downloads at 40% of their rate, because the edge machines have half the cores that it needs.

### Gigabytes per origin CPU-second

| Traffic | GB | CPU-s of all origins | GB per CPU-s | Limit |
|---|---|---|---|---|
| Warm daily | 42.6 | 46.8 | **0.91** | 5.1: the tag threads' 7.8 s, and 60 µs per handshake |
| nginx | 37.6 | 39.9 | 0.94 | |
| Cold daily | 45.8 | 61.1 | 0.75 | |
| Every edge loads the tree | 541 | 247 | 2.2 | |
| Peak, from its start | 6,518 | 2,860 | 2.3 | 8.4, the tag threads' rate. They tag 3.1 times the delivered bytes, because reserves reach 2 minutes ahead |

**Half of the daily cost is the idle fleet.** Without any client, each origin takes 0.10 cores, or 25 of those 46.8 s. By thread, warm traffic costs: control 39%, relay 28%, tags 17%, barrier responders 8%, consensus 7%.
The control threads answer about 310 requests of edges a second on each origin, at 270 µs each. One machine with four edges shows none of this.

### Growth with the request rate

`small-files` for 10 s, with two requests per connection, and bursts of 2.4 times the rate that all machines share.

| Requests; handshakes a second | Session p50, p99, ms | Origin cores in all; µs per request | Busiest origin: cores; its tunnel thread |
|---|---|---|---|
| 25,000; 12,500 | 299, 1,065 | 5.9; 251 | 2.1; 90% |
| 50,000; 25,000 | 381, 1,360 | 9.3; 198 | 2.1 |
| 100,000; 50,000 | 463, 1,737 | 14.0; 153 | 2.1; 90% |
| 200,000; 100,000 | 1,393, 5,833 | 22.9; 136 | 3.3; 95% |

No session failed. The wait is for the tunnel of the origins that edges fill first, not for their cores: an origin reports its CPU time and uplink, but not its packet rate.

300,000 requests a second that start at once from idle, a sixth on new connections*, did not recover in 17 s. Each waiting client opens another connection, all origins reach `admission.max_connections` with their relay threads at 2.6 of 8 cores,
and 2.4 million handshakes are reset (H301). 99.5% completed, with a p50 of 1 s.

### Mistakes

- The first cluster's daily phases sent nothing: a wrapper passed `--seed` twice, and the rehearsal had not used that wrapper.
- Edges whose data directories had been deleted refused a newly bootstrapped cluster. That is their purpose: they keep its identity beside their credentials.

## Second table: commit 43f584d8 with the changes of [fleet size](fleet-size.md#the-idle-fleet)

The same layout on other machines, whose origins lost 1.1 of 8 cores to other guests instead of 0.2. Compare CPU time, not latency. No response was wrong or stale, and no session failed.

| Phase | Half, 90%, last | Limit | Requests: p50, p99 | Computing, sending, disk, waiting | Why the last were last |
|---|---|---|---|---|---|
| Start of the fleet | 6.1, 9.0, 9.2 s; origins 2.8 s | 3.3 s | | Not summed | As before |
| Publish of 1.8 GB; of 4 GB | 17.1 s; 27.4 s | 9 s; 20 s | | Origins 4, 21, 0, 75% | Not examined |
| Cold daily traffic | 29.8, 30.6, 40.9 s | 60 or 300 ms | Session 141 ms, 2.8 s | Origins 1, 7, 0, 92% | Mirror scans |
| Every edge loads the tree | 30.9, 35.3, 36.6 s | 16 s | 1,309 of 4,800 pipelines were closed and resumed | Edges 8, 50, 2, 40% | No tail |
| Warm daily traffic | 29.7, 30.2, 39.3 s | 40 or 200 ms; 20 or 100 ms | Handshake 54, 274 ms; first byte 35, 193 ms; session 119 ms, 2.4 s | Origins 1, 8, 0, 91% | Mirror scans |
| The same from nginx | 29.9, 32.0, 60.2 s | The same | 48, 324 ms; 24, 168 ms; 118 ms, 3.0 s | 1, 10, 0, 89% | Large files over 100 ms |
| The leader is killed, and an origin paused | 39.8, 40.5, 49.6 s | The same | 65, 754 ms; 50, 209 ms; 152 ms, 2.3 s. 33 of 11,696 sessions reconnected | Origins 1, 8, 0, 91% | Mirror scans |
| 500,000 downloads at 4 Mbit/s, through edges that move no content (`tag-load`) | 479,000 admitted; 234 GB/s | Offered 250 GB/s | Longest stall 3.5 s | Origins 72, 13, 0, 15% | The slowest origin took 41,700 of its 62,500, and refused the rest |

| | First table | Second |
|---|---|---|
| Idle origin, cores | 0.103 | 0.062 |
| Warm daily, GB per origin CPU-s; nginx | 0.91; 0.94 | **1.11**; 0.95 |
| The same: GB; CPU-s | 42.6; 46.8 | 47.6; 42.8 |
| Cold daily | 0.75 | 0.81 |
| Every edge loads the tree | 2.2 | 2.3 |
| 500,000 downloads, seconds 40 to 70 | | 4.8 delivered, 10.6 tagged |
| µs per request at 25,000; 100,000; 200,000 a second | 251; 153; 136 | 190; 118; 95 |
| Session p50 at those rates, ms | 299; 463; 1,393 | 291; 696; 1,114 |

The second warm run drew more large files, and most of its cost does not follow bytes. At the first run's bytes it would give about 1.0.
The peak with real edges and the burst of 300,000 requests a second were not repeated.

## What stood in the way of twice the limit after the second table

| Part | From the limit | Measurement | Next step |
|---|---|---|---|
| Daily GB per origin CPU-second | 5.6 times | Of 42.8 CPU-s, tags take 7.2. Relay threads take 16.0 (280 µs per request, with 3,300 sleeps a second in all), control 12.9, barriers 3.2 and consensus 2.6. The idle fleet alone is 15.8 | One stream per contact instead of five kinds of poll, and distances from the relay's pings. The rest is the cost of waking: 1,750 requests a second do not keep one core warm |
| Latency at high request rates | 3 to 12 times | The busiest origin's tunnel thread is 90% busy while its relay threads use 2 of 8 cores | Count the machine's packet work in an origin's utilization. A real interface handles far more packets, so measure on one first |
| A burst from idle | Does not recover | Above, at 300,000 requests a second | Close idle connections at the limit before refusing new ones |
| Fill | 2.2 times | A third of the edges' samples zero new pages, and the tunnel takes another 0.5 of 2 cores | `cache.preallocate_memory` came later, and was not run here |
| Publish | 1.4 to 1.9 times | The publisher hashes before it sends | Upload while hashing |
| Peak | 2.2 times | Origins tag 2.2 to 3.1 bytes per delivered byte while reserves fill | A run of over 2 minutes reaches 8.7 ([release day](release-day.md#the-figures-of-release-040)) |
| Start | 3 times | Edges wait 5 s for a membership without changes | Count it as settled once the regional members stop changing |

## Third table: release 0.5.0

[The manual](../docs/release-day.md) has the set-up and the answers to questions 5 to 9. The runs took 545 core-hours, on three clusters of 20 to 133 machines. The first two had Zen 4 and commit 26237184, and their origins lost up to 4.9 of 8 cores to other guests.
Unlike above, the edges of one machine are in different regions, so regional fill crosses the network and clients outlive their region.

Cores are the sums over all origins. *Tunnel* is the machines' network processes, which the origins' own figure excludes.

| Run | Origins' cores | Tags | Relay | Control | Consensus, catalog, barriers | Tunnel; its busiest thread | Limit | From it | Next step |
|---|---|---|---|---|---|---|---|---|---|
| 300 idle edges | 0.45 | 0 | 0.04 | 0.32 | 0.07 | 1.2 | | | One stream per contact instead of polls |
| The same, release 0.4.0 | 1.21 | 0 | 0.11 | 1.02 | 0.07 | 2.1 | | | |
| Daily traffic | 1.03 | 0.18 | 0.32 | 0.34 | 0.15 | 2.1; 29% | 0.20: the tags, and 60 µs per handshake | 5 times | Without the idle fleet's 0.45 it would be 1.7 times nginx |
| The same, release 0.4.0 | 2.23 | 0.19 | 0.61 | 1.17 | 0.23 | 3.4; 26% | | | |
| Daily traffic and 20 publishes a second | 2.61 | 0.17 | 0.36 | 1.17 | 0.65 | 2.7; 44% | | | A publish costs 80 ms of CPU time on eight origins, half of it in control threads. Not profiled |
| 300,000 requests a second, 8 origins | 14.2 | | 11.6 | 1.2 | 1.4 | 12.1; 92% | 10.2: one saturated Zen 3 worker's 95,000 requests or 7,100 handshakes a second | 1.4 times | Count packet work in an origin's utilization |
| 16 origins | 17.5 | | 12.1 | 2.1 | 3.2 | 19.0; 91% | The same | 1.7 times | The same: edges filled 7 origins until their tunnels were full, and left 9 under 0.8 cores |
| 32 origins, Zen 4 | 32.7 | | 19.4 | 4.7 | 8.0 | 35.7; 91% | The same | 3.2 times | Every origin applies each publish, and answers its region's barriers |
| 500,000 downloads while reserves fill | 104 | 95.6 | 5.3 | 1.8 | 1.6 | 10.2; 55% | 55: each byte tagged once, at the threads' 11.2 GB per CPU-second | 1.9 times | The excess is the reserves: 1.7 bytes tagged for each one delivered |
| 468,000 with full reserves | 62 | 56.8 | 4.0 | 0.8 | 0.2 | 7.4; 36% | 41: the shared HMAC kernels' 13.9 GB per CPU-second | 1.5 times | |
| 1,000 cold edges, 8 origins, from second 15 | 7.5 | 1.6 | 0.8 | 3.9 | 1.1 | 6.3; 53% | | | Control is half, and its traffic (12 MB/s) equals that of the tags |
| 32 origins, Zen 4 | 24.6 | 2.7 | 4.6 | 12.2 | 4.5 | 31.3; 67% | | | Every edge linked to every origin ([H300](bugs/h300-restart-with-slow-packet-processing.md)) |

**Daily traffic is not slower than in the second table,** as far as these runs show. Its 1.17 times nginx came from a run that drew more large files, from a tree twice as large. Here both servers got the same sessions, and 30 GB instead of 48 share the same fixed costs.

### Runs that the manual omits

| Run | Result | Why it is omitted |
|---|---|---|
| 300,000 requests a second at once from idle: 16 origins, 48 edge machines, Zen 4 | The rate was sustained, but the backlog of the first 5 s never drained: p50 3.1 s, p99 18.6 s. 43,718 requests got 503 after a publish ([H460](bugs/h460-shared-bucket-read-is-charged-again.md)) | Some edge machines had 0.3 idle cores. Later runs have 99 machines and a ramp |
| The same with `concentrate_load = false` | p50 4.7 s, p99 21 s | The same. Rotation did not help |
| 1,000 cold edges, 32 origins that were still loading the image from the bucket | 8,207 requests got 503 in the first 35 s (`blob_unavailable`); package p99 29 s; publish p99 16 s | A load that should have warmed the origins ran into the test, because `tag-load` opened its 256 links in turn. It does show that a saturated bucket refuses cold content |
| 500,000 downloads, first run | 619 GB/s on 78 cores, but 0.4% were refused each second to the end. The leader's death cut none. Publish p99 0.82 s | `tag-load` chooses both the link and the MAC by the client's index, so eight origins got only HMAC-SHA256 and were full, and the others used 3 cores. The rerun passes a list of 256 modes; the tool should choose the MAC independently |

### Mistakes

- The runs at a tenth of release day's size were sized by the earlier machines, whose two small origins gave 17 GB/s. These gave 8.7, so the outages hit saturated origins, which keep no reserves. That is no repeat of the 38 in 20,000; the outages of the run with 500,000 downloads are.
- The cold run with 8 origins ended with 5 s of unpaced downloads, which the manual leaves out.
- Two machines that missed a common start time kept the others idle for four minutes.
- `tag-load` ends when a handshake fails, which a slow origin's timeout causes. A real client would retry.

### The request rate of release 0.5.0

| Origins | 8 | 16 | 32 (Zen 4, half with 4 cores, commit 26237184) |
|---|---|---|---|
| Lowest rate in 5 s, after the ramp: responses; handshakes | 292,000; 49,600 | 299,000; 50,000 | 291,000; 49,600 |
| p50; p99 of the whole run | 150 ms; 1.4 s | 103 ms; 0.84 s | 184 ms; 2.3 s |
| The same in the 5 s before the files are replaced | 100 ms; 0.43 s | 86 ms; 0.44 s | 166 ms; 0.85 s |
| Requests that got 503 | **33,651** | 360 | 8,576 |
| Cores of all origins before the faults; µs per request | 14.2; 47 | 17.5; 58 | 32.7; 109 |

The busiest origins' tunnels were 90% busy while those origins used 2 of their 8 cores. Eight origins have no slack on this network: with one dead, p99 reached 4.3 s in the last 5 s. Most refusals had the reason `tag_work`, which was not traced.
Origin share is 12%, because such files are below the [break-even](../docs/performance.md#sizing).

When the whole rate starts at once from idle, eight origins reach it within 4 s and answer no request with 503. p99 is 6 s at first, and under 1 s after 12 s.

## Fourth table: release 0.5.1

Commit c22564fa and release 0.5.0, both with LTO, on 8 origins and 99 edge machines (Zen 5; origins lost 0.4 of 8 cores to other guests on daily traffic). [The manual](../docs/release-day.md#daily-traffic) has the method.
With the two clusters of question 10, the runs took 266 core-hours. No response was wrong or stale, and no session of daily traffic failed.

| Round | GB | CPU-s: 0.5.1; 0.5.0; nginx | GB per CPU-s | Session p50, ms | Session p99, ms |
|---|---|---|---|---|---|
| 1 | 29.0 | 20.7; 31.3; 40.9 | 1.40; 0.93; 0.72 | 102; 95; 112 | 664; 639; 2,195 |
| 2 | 25.9 | 20.2; 31.6; 36.4 | 1.28; 0.82; 0.72 | 96; 92; 106 | 672; 688; 1,704 |
| 3 | 28.1 | 19.8; 30.6; 39.5 | 1.42; 0.92; 0.72 | 103; 93; 117 | 729; 721; 2,032 |

Half of the machines finished after 30.0 s, 90% after 30.4 s and the last after 39 s, in both releases; the last ones were mirror scans. With nginx: 30.1 s, 34 to 36 s, and 71 to 137 s.
The origins' machines were idle for 90% of the time, waiting for requests; they computed for 2%, sent for 4%, lost 5% to other guests and never waited for a disk.

Cores of all origins, as means of the three rounds. A fleet's idle figure is from the other fleet's rounds.

| Run | All | Tags | Relay | Control | Consensus | Barriers | Limit | From it |
|---|---|---|---|---|---|---|---|---|
| 300 idle edges, 0.5.0 | 0.43 | 0 | 0.03 | 0.30 | 0.06 | 0.02 | | |
| The same, 0.5.1 | 0.14 | 0 | 0.02 | 0.07 | 0.03 | under 0.01 | | |
| Daily traffic, 0.5.0 | 1.03 | 0.16 | 0.32 | 0.35 | 0.08 | 0.09 | 0.20 | 5.1 times |
| The same, 0.5.1 | 0.67 | 0.15 | 0.30 | 0.11 | 0.03 | 0.05 | 0.20 | 3.3 times |
| 300,000 requests a second, 0.5.1 | 12.9 | 0 | 10.9 | 0.6 | 0.7 | 0.2 | 10.2 | 1.3 times |

Each change was measured by itself only on one busy machine: [the tables](table-versions.md), [heartbeats](batched-calls.md), [idle links](idle-links.md), [idle origins](quiet-origins.md), [daily requests](daily-requests.md) and [publishes](publish-cost.md).
[H803](bugs/h803-concentration-ignores-packet-rate.md) has the changes for high request rates.

**The pause after a read saves no relay time here.** The two busy origins' relay threads slept 530 and 590 times a second instead of 1,540 and 860, and took 0.31 cores instead of 0.29. The barriers' halving may be due to it or to the smaller quorum; they were not separated.
It costs a session 4 to 10 ms. The guess that wake-ups dominate a lightly loaded relay thread was wrong: a profile of 0.5.0 on Zen 4 has a fifth of that thread's time in HMAC, an eighth in `sendto`, which wakes the tunnel, and a tenth in `ppoll`.

**A small publish** cost 54 ms of the origins' CPU time, against 75 ms in 0.5.0 (three rounds and two of 300 publishes, less each fleet's background). Their latencies cannot be compared: p50 was 0.51 s against 0.21 s, but the new fleet's leader was 90 ms from the publisher and from the other four voters, and the old one's was beside them.

### What stands in the way

| Part | Cores | Measurement | Next step |
|---|---|---|---|
| Relay threads of the two busy origins | 0.28 | 160 µs for each request, handshakes and small files' tags included; a saturated worker needs 35. Fewer wake-ups did not help | Fewer writes: a session still causes about six, each 30 to 60 µs with cold caches and a tunnel |
| Tags | 0.15 | Each delivered byte is [tagged once](daily-requests.md), at the kernels' rate for unshared records | None |
| The idle fleet | 0.14 | Heartbeats and their forwards, Raft's heartbeats, and a timed disk read each second | Forward only changes; stop timing an idle disk |
| The scrub, which the rounds leave out | 0.15 | Each origin verifies 16 MiB a second of local blobs | A rate that follows the size of the store |
| Barriers | 0.05 | 220 to 280 rounds a second on each busy origin | None without clocks |
| Control threads under traffic | 0.04 | Descriptors and three publishes; not profiled | |

### Mistakes

- nginx took a third more CPU time than on the machines of the third table, and 0.5.0 the same. Why was not traced; the hosts that its clients used then were not recorded. So part of the ratio's rise from 0.96 is not this release's.
- The phase that was to time the idle fleets was discarded: 10 minutes after their start, both began to read their disks and took 0.15 cores more. By its time that is the first scrub; it was not profiled.
- A profile of the new release was lost, because the command stopped six origins too early.
- The 1,000 edges of question 11 ran on [one machine](release-0.5.1-benchmarks.md).
