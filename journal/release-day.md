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
| Full, 150 edge machines | With eb1ef09 | docs/release-day.md |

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
