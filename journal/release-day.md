# Release day at its real rate

## Problem

Earlier scale runs slowed clients to 30 kB/s, because a machine's network carried 300 MB/s. With clients on the edge machines, 8e5b3ee
ran at 243 GB/s, and showed what the slow runs could not: 3,329 refusals and 2,726 stalls over 5 s without a fault, and 35,800 downloads
cut by the leader's death. journal/balancing.md and the entries on takeover and the tag scheduler have the designs. This has the runs.

## Runs

| Size | Build | Result |
|---|---|---|
| 24,000 clients, 4 origins of 2 cores | c85fae3 | The leader's death cut nothing. A publish took a third of the origins' CPU time for 80 s, and they refused 4,300 new downloads although every running one had minutes of tags |
| The same at 1.5 times the rate, 3 origins | c85fae3 | Collapse: 6 GB/s of 45, 6,581 admitted downloads stalled and 1,264 timed out. Refused clients returned every 3 s, and their handshakes took the tagging threads' cores. The scheduler also starved the downloads of its busiest edges |
| Full, 100 edge machines | 32d9cf3 | No 503; 3 downloads cut, none 10 s old; 8.9 GB per CPU-second. Only 230 GB/s, and 5 new downloads waited 2.1 to 2.2 s for their head |
| Full, cold, 30 kB/s | 32d9cf3 | Fill stalled at most 4.2 s. One origin refused 156 requests in seconds 3 and 4, and 34 retries took over 5 s |
| 32,000 clients, 2 origins of 2 cores | 9141b5a | No collapse and nothing cut, but 3,547 admitted downloads stalled for over 2 s |
| 24,000 clients, the same origins | With eb1ef09 | 1,176 stalls in the first 30 s, then none for 120 s |
| Full, 150 edge machines | With eb1ef09 | [Below](#the-figures-of-release-040) |

## Admission follows the reserves

At 9141b5a an overloaded origin stayed at 95 to 100% of its average capacity. Its tagging varied between 3.2 and 5.3 GB/s from one second
to the next, and with no spare capacity no reserve grew to bridge that. The limit now starts at 0.6 of the capacity and rises to
the peak as reserves reach 30 s. Throughput at 90 s was 15.2 GB/s against 12.5, probably because downloads with reserves share more work.

The 156 refusals came from an origin that measured 2.9 GB/s, about a thirtieth of its capacity, while it loaded the image into memory that the
virtual machine had never touched. The measurement now replaces the nominal rate over 5 busy seconds instead of 2. The next cold run refused nothing.

The two changes were measured together. The second may have made the first 30 s of an overload on small, cold origins worse: their nominal
rate is then too high for longer.

## The clients were a bottleneck

With 2,000 clients per machine on four threads, machines delivered 1.1 to 2.5 GB/s of 2.5, and the slower ones had the higher CPU use.
A paced client does not catch up after a delay of over 100 ms. With 1,334 per machine on eight threads, the fleet reached its full rate.

## Outages

Of 38 downloads lost in two outages, 29 began in the 4 s before one. A reserve needs the client's rate and may not exceed 32 times what it has
read; granting a minute of tags at once would let every aborted request waste that much. The other 9 were old, and ran out 19 to 30 s into the outage.
The origins were still refilling reserves when each outage began (1.6 and 2.2 bytes tagged per byte delivered), after a rolling restart and after the
first outage. The scheduler's simulation shows such a tail, though the run itself cannot be traced any more. Followers of a sweep that refilled a short reserve took up to 256 MiB of lookahead beyond their own
full one, and so used the spare capacity that the others waited for.

2,500 clients (3.1 GB/s, a scan costs three members) had an outage of 60 s and then 55 s at a capacity of 4 GB/s:

| | Reserve, s: least, median | Under 60 s | Members of a scan: first minute, later |
|---|---|---|---|
| Before | 12, 147 | 134 | 6.5, 17.7 |
| An optional sweep adds at most 30 s | 44, 145 | 94 | 6.4, 16.9 |
| At most 10 s | 48, 153 | 116 | 6.2, 14.0 |
| Its deadline is the reserve's end, not its half | 11, 149 | 194 | 6.7, 17.5 |
| **Followers of a refilling sweep stop at their own reserve** | 70, 126 | 0 | 5.9, 17.5 |
| That, and at most 30 s | 57, 129 | 3 | 5.9, 17.1 |

The first guess, that doubling each reserve in turn starves the last, explained only a part.

For the 29 young ones, the simulation also ran with four times the factor, and reserves due from the start. The median download then has its reserve at 3 s instead of 4, and none has it at 2 s,
because its rate is known only from the second credit. Yet after 2 s, 21 bytes are tagged for each one read instead of 2.1, all of which an abort wastes; at 3 s it is 41, whose tags alone are 5 to 8% of the delivered bytes.
That breaks P5 for one second of protection, and was not kept.

## Wrong guesses

- The starvation in the collapse looked like a stuck move between origins. It was the scheduler's order of late sweeps, which 8e5b3ee has too.
- Six origins were expected to be saturated at 250 GB/s. They used 29 of their 48 cores.

## The figures of release 0.4.0

These are the only runs of 200,000 downloads through real edges. Each is one run on virtual machines (AMD EPYC with AVX-512, MTU 60,000), of a build that precedes the changes to admission and restarts in that release.

### Full size

The build is commit 0ce769a with the admission rule of eb1ef09. 8 origins have 8 cores each. 150 machines of 8 cores run two edges each, in 30 regions, half 20 ms and half 100 ms from the origins.
Each also runs its 1,334 clients, so content stays on loopback and the network carries tags and fill. Edges have `relay.workers = 2` and
`cache.memory_size = "5GiB"`; all else is default.

The clients are `splitkey-load`, which checks every byte. They arrive over 60 s, start at random offsets, read 5 to 15 Mbit/s, and use
both MACs equally. 600 package requests a second run beside them. A response that fails counts as cut, even though the client then resumes it.

With warm caches, the leader is killed at 150 s, 15 edges at 170 s and the next leader at 210 s. A new version of every file (5.1 GiB) is
published from 236 to 295 s. The run ends at 400 s.

| | Result | Target |
|---|---|---|
| Delivered | 251 GB/s (2.0 Tbit/s) throughout; 93 TB | 2 Tbit/s |
| Wrong or stale responses; 503s | 0; 0 | 0; 0 |
| Longest stall, reconnections included | 1.3 s | 2 s |
| Downloads cut by the two origins' deaths | 5, all under 1 s old at the time | None older than 10 s |
| Clients of the dead edges with new bytes | All 9,902 within 0.9 s | 99.9% within 5 s |
| Busiest origin's [demand](../docs/availability.md#balancing) over the mean, worst 10 s | 7% | 15% |
| Package p99 | 369 ms; 336 ms without load | Twice that without load |
| Delivered per origin CPU-second, once [reserves](../docs/availability.md#the-tag-reserve) are full at 130 s | 8.7 GB; the shared HMAC kernels alone give 13.9 | 8 GB |
| The same over the whole run | 6.7 GB | |
| Origin share | 0.17% with full reserves; 0.23% over the run | 0.3% |
| An origin's peak memory and uplink | 9.6 GiB, 1.2 Gbit/s | |

With empty edges and origin memory, and clients that read 30 kB/s so that fill does not saturate the interfaces, nothing is refused,
the longest stall is 4.9 s (target 5 s), and the origins send 1.00 copies of the content.

### A tenth of the size

16 machines run 48 edges. Two origins have 2 cores, and one has 4. The first two rows have the same build, and the others commit 9141b5a.

| Case | Result | Target |
|---|---|---|
| 24,000 clients want 30 GB/s from the two small origins, just started, which reach 17 GB/s | None cut; the excess gets 503, as do 0.6% of the package requests. **1,176 admitted downloads stall for up to 8 s in the first 30 s**, while the image loads into memory; then none until the next row | Admitted downloads keep their rate |
| The third origin then starts with an empty disk | It has the content after 23 s, and 1,800 running downloads 2 s later. 9 downloads stall for up to 4.6 s while it copies | Takes over within 30 s |
| Each origin restarts in place under 20,000 downloads | None cut. Each old process exits within 12 s | None; 60 s |
| All origins are then cut off twice for 60 s, 55 s apart | **38 of 20,000 are lost.** 29 began in the 4 s before an outage and had no reserve yet; 9 had only 19 to 30 s of it | None |

## The runs for release 0.5.1

**Question.** Do the changes to fills end the long stalls at 1,000 cold edges, and do those to admission and reserves save the downloads that two outages lost at 500,000?
One machine runs neither 1,000 edges with their own cores nor 5 Tbit/s of tags, so both runs repeat those of release 0.5.0 on separate machines.

Both ran once, with commit d82f4624 without link-time optimization. The CPU's model was not recorded; those of the next run, minutes later, were Zen 4.

| 1,000 cold edges | Release 0.5.0, 8 origins | Commit 26237184, 32 origins, Zen 4 | Commit d82f4624, 8 origins |
|---|---|---|---|
| Packages under 1 MB: p50; p99; p99.9 | 89 ms; 0.92 s; 2.1 s | 184 ms; 5.0 s; 11 s | 122 ms; 1.2 s; 2.2 s |
| Longest stall | 4.7 s | 21 s | 3.5 s |
| Cut at a live edge; 503s | 0; 10 | 0; 0 | 0; 0 |
| Origin fill, of 5.5 GB | 5.8 GB | 6.3 GB | 5.6 GB |
| Publishes: p50; p99 | 0.23 s; 0.76 s | 1.1 s; 3.3 s | 0.23 s; 3.2 s |
| Most cores that an edge machine lost | Up to a third | 2.5 of 4 | 1.4 of 4 |

The slow publishes all began in the first 20 s, while the origins read the packages from the bucket. Whether they are a regression was not traced.
The stall of 21 s came on machines that lost more CPU time, so this run does not prove its cause gone.

**The outages** ran on origins that tagged 400 GB/s with 96 cores, against 619 GB/s with 104 before. Refusals began at 120,000 downloads, and 330,000 were admitted in the end.
The simulators repeat a refused request at once, which added 53,000 handshakes a second. At the first outage, only 29% of the simulated downloads had tags for 60 s.
The two outages cut 10,746 real downloads, all but one older than 10 s. So the run measured saturated origins, and cannot say whether the 77 losses of release 0.5.0 are gone.
The load should have been sized from a measurement of those origins.

**Is that a regression?** One Zen 4 origin of 8 cores got 31,000 simulated downloads within 60 s, with the two builds in turn.

| Seconds 80 to 90 | Release 0.5.0 | Commit d82f4624 |
|---|---|---|
| Downloads admitted | 23,300; 22,200; 20,400 | 23,000; 23,200; and before those rounds 25,300; 22,300 |
| GB/s tagged | 31; 30; 28 | 31; 29; and 39; 30 |

No difference shows.
