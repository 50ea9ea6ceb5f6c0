# The cost of a request on daily traffic

## Problem

With 8 origins and 300 edges, relay threads took 0.32 cores and tagging threads 0.18. Twice nginx's efficiency needs about 0.33 for both.
One origin in each region gets 875 requests a second over 300 links, so nearly every frame woke its worker.

## Set-up

Three origins of 8 workers, and about 300 links from 30 edges of 10 workers or 9 of 32. A TUN device delays the edges' packets, by 20 ms for two thirds of them and by 100 ms for the others.
Each edge has its own `splitkey-load sessions --scale 0.5`, so a CI fleet's clients meet at one edge. There is no access log. Two such fleets get the same sessions at the same time, with their origins on the same six CPUs.
The machine is a Zen 3 guest whose load average was 50 to 590, so counts are more reliable than times. Builds have no link-time optimization. No response was wrong, and no session of a measured run failed.

## What a session causes

Release 0.5.0, 2,209 sessions with 13,258 requests. A read or write with several kinds counts for the first.

| | Handshake | Request or head | Credit or tags alone | Close | Ping or pong | All |
|---|---|---|---|---|---|---|
| Link reads per session | 1.9 | 1.6 | 1.4 | 0.7 | 0.5 | 6.1 |
| Link writes per session | 1.9 | 1.9 | 0.5 | 0.8 | 0.7 | 6.0 |

The worker also slept 5.4 times and began 1.5 barrier rounds, and a tagging thread slept 0.9 to 1.3 times. One byte was tagged for each delivered byte.
The relay thread's samples were 33% kernel (13% to wake the receivers of its writes), 21% HMAC, 15% TLS library and 4% allocator. The other 27% has no module above 2%.

## Changes

- **A pause after each read.** While all links that a worker has read in 64 ms are distant, and 1.5 inputs would arrive meanwhile, it ignores them for a fifth of the nearest one's round trip, up to `input_interval`.
  Requests then share barrier rounds too. Tags of long ranges do not end a pause, but loads do. The round trip is the kernel's least during the link's handshake. One read from a near edge ends the pauses.
- **One wake-up of the tagging threads per turn,** instead of one per credit or download. Downloads of one blob that start together then share their first tasks.
- **No sample of the tag backlog while there is none.** It visited every link of a shard each 10 ms. That function had 1.6% of the relay thread on separate machines; the change was not timed alone.

CPU ms and sleeps of all origins in 11 s, each pair without and with the change.

| Change | Relay, ms | Relay, sleeps | Tags, ms | Tags, sleeps | Responders, ms | Session p50; p99, ms |
|---|---|---|---|---|---|---|
| The pause alone (`input_interval = "0s"` disables it) | 1,862, 1,621 | 8,059, 4,448 | 1,530, 1,539 | 1,104, 1,038 | 116, 101 | 114, 126; 6,947, 6,488 |
| | 1,937, 1,795 | 7,287, 4,041 | 3,003, 3,100 | 1,695, 1,779 | 114, 96 | 110, 103; 7,275, 7,930 |
| | 1,864, 1,719 | 7,193, 4,197 | 1,289, 1,341 | 951, 934 | 125, 106 | 95, 102; 1,491, 1,344 |
| The tagging threads' wake-up alone, with tracing, one run | 2,428, 2,604 | 4,876, 4,795 | 1,201, 1,198 | 1,525, 1,094 | 107, 103 | 109, 119; 1,196, 1,098 |
| Both, beside barrier rounds that were already paced by distance | 1,852, 1,784 | 7,945, 4,242 | 1,054, 1,002 | 1,022, 771 | 104, 91 | 78, 84; 549, 549 |
| | 2,138, 2,060 | 7,627, 4,140 | 1,370, 1,322 | 1,355, 955 | 116, 103 | 113, 119; 770, 729 |
| All three, with that hour's other commits | 1,788, 1,732 | 7,774, 4,159 | 1,474, 1,583 | 1,387, 1,049 | 133, 107 | 102, 112; 4,194, 3,801 |
| | 1,791, 1,703 | 7,913, 4,037 | 2,749, 3,036 | 1,957, 1,785 | 133, 96 | 87, 92; 7,143, 7,078 |

So the relay threads save 3 to 13%, and the responders 13 to 28%. The price is 2 ms for each of a session's three round trips. We expected a third from halving the sleeps, but one costs only about 20 µs here.
The tagging threads' time moved by -5 to +10%, and the last two rows tagged 3 to 4% more bytes in their 11 s. Their passes over content per tagged byte fell from 0.695 to 0.676, so no gain is shown for them.

## What stands in the way of 0.33 cores

Shares are of the busy origin on separate machines (Zen 4), where relay and tagging threads had 86% of the samples.

| Part | Share | Measurement |
|---|---|---|
| HMAC | 44% | Nearly all in the unshared kernels. Here they run at 3.3 (SHA-1) and 2.1 GB/s (SHA-256) from memory, 5% below their cached rate, and no byte is tagged in vain |
| Writes | 7% | Four to five of a session's six have a client waiting for them |
| Sleeps | 5%, and cold code | Halved |
| Handshakes, HTTP, admission | About 20% | No function has 2% |

At these rates HMAC alone takes about 0.25 of the 0.50 cores. Only `tls.prefer_sha1`, or more downloads of one file at the same time, lowers it much.

## Not built

| Option | Bound |
|---|---|
| Share the worker's own tags between connections | Of 0.27 passes per byte, 0.10 repeat a pass of the last 4 ms. Over half are partial chunks, which have no shared kernel, and the rest are spread over shards: about 1% of the origin |
| Let long downloads wait for each other | A wait of 30 ms saves 0.02 to 0.06 passes per byte, of 0.44 to 0.70 |
| Hold a close, or its answer, until the link's next frame | A link has a session every 2 s, so a wait of 1 s saves 40% of them, or 5% of the writes. A client that half-closes would wait as long |
| Compute ECDSA nonces in batches, while the curve's table is cached | About 1.5% of the origin. AWS-LC has no interface for it |
| One shard at light load | An idle shard costs a turn one comparison |

## Other traffic

On loopback there is no pause. GB per origin CPU-second, before and after all three changes, at the same time on the overloaded machine (`bench-deployed --scale 0.15 --edges 2`). Its latencies were seconds, and show nothing.

| Traffic | Before | After |
|---|---|---|
| `small-files`, 3,000 requests a second | 0.076, 0.076, 0.077 | 0.078, 0.088, 0.089 |
| `images`, heavy | 0.67, 0.70, 1.01 | 0.74, 0.68, 0.83 |
| `images`, medium | 0.47, 0.79, 0.58, 0.69, 0.89 | 0.35, 0.89, 0.57, 0.65, 1.00 |
| `bench large-files` with 4 clients, alternating | 2.69, 3.07, 3.04 | 3.05, 3.05, 2.84 |
