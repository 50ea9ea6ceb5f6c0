# Where the time goes

## Questions for separate machines

One machine cannot answer these, because its nodes share caches, memory bandwidth and a scheduler, and have no round trips.

1. With 8 origins and 300 edges across a wide area, where does each phase of the main job spend its time, and how far is it from the hardware's limit?
2. How many gigabytes does an origin CPU-second deliver on daily traffic there, beside nginx on the same machines?
3. At which request rate does the fleet stop growing linearly?
4. Do 32 origins and 1,000 edges start, idle and restart without a storm (H244)?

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
and 2.4 million handshakes are reset. 99.5% completed, with a p50 of 1 s.

### Mistakes

- The first cluster's daily phases sent nothing: a wrapper passed `--seed` twice, and the rehearsal had not used that wrapper.
- Edges whose data directories had been deleted refused a newly bootstrapped cluster. That is their purpose: they keep its identity beside their credentials.
