# An origin below saturation

## Problem

The first release was tuned on one saturated worker. `bench-deployed` ([benchmark-method.md](benchmark-method.md)) showed
what three origins cost at other loads. Bytes per origin CPU-second, as a ratio to nginx; one run on 8 CPUs of an idle Zen 3:

| Traffic | Cold, 30% | Warm, 30% | Warm, 80% | Saturated |
|---|---|---|---|---|
| Packages | 0.59 | 0.79 | 1.27 | 1.78 |
| Small files | 0.44 | 0.54 | 0.74 | 1.29 |
| Long tail | 0.24 | 0.28 | 0.43 | 0.59 |

A session of two small files cost an origin 1,280 µs at 30% and 425 µs at saturation, for the same instructions. nginx went
from 700 to 550 µs. Scheduling took 24% of the samples and the rest of the kernel 19%. The user part had no peak at all:
X25519's inner loop, the largest function, had 2.5%. Code runs several times slower after each sleep of a virtual CPU. We
attribute that to cold caches, TLBs and branch predictors; the guests have no hardware counters to confirm it.

So the unit of cost is the wake-up. nginx has about five for such a session. The origin had about twelve: two handshake
flights, and for each request its arrival, the peer's barrier answer and the reply, then credits and the close. A file that
was not in memory added a lookup thread and a loader thread, four more.

## Changes

Each row adds one change to the row above. `small-files` on 8 CPUs of an idle Zen 3, three alternating runs, ratio to nginx.
Every row has the loads on the worker. Its capacity was 3,071 sessions a second, against 1,694 above, so the loads are higher.

| | Warm, 30% | Warm, 80% |
|---|---|---|
| Origins in rotation | 0.89 (0.79-0.91) | 1.21 (1.17-1.24) |
| Concentration | 0.83 (0.70-0.91) | 1.14 (1.03-1.20) |
| Input every 4 ms | 1.01 (0.98-1.13) | 1.35 (1.33-1.40) |
| Output waits for the barrier | 1.06 (0.92-1.12) | 1.41 (1.23-1.42) |
| [Handshakes on rustls](tls-library.md#third-pass-rustls-for-the-common-handshake) | **1.25** (1.23-1.43) | **1.69** (1.61-1.88) |
| The same with input every 2 ms | 0.97 (0.82-1.12) | 1.47 (1.42-1.55) |

Concentration gains nothing on this traffic, and the ranges do not separate the output's wait from the row above it.
Measured alone later, in six alternating rounds on a busy machine, an origin without that wait had 0.99 (0.84-1.18) and
0.98 (0.76-1.06) times the efficiency. The wait was removed, and [later restored](read-schedule.md#the-loss-against-release-020).

### Loads and lookups on the worker

The worker tries `openat2(RESOLVE_CACHED)` and `preadv2(RWF_NOWAIT)`, and wakes a thread only for the disk. The fill server
does the same. `long-tail --scale 0.3`, 8-core Zen 5, two alternating runs, ratio to nginx:

| | Cold, 30% | Warm, 30% | Cold p99 |
|---|---|---|---|
| Threads for every miss | 0.16, 0.19 | 0.32, 0.45 | 1,130 ms |
| **Page cache on the worker** | 0.28, 0.40 | 0.56, 0.80 | 844 ms |

tmpfs has no such reads, so a store there still uses the threads. Simulations do too, to stay deterministic.

### Concentration

Edges fill equally near origins in a fixed order ([wide-area.md](../docs/wide-area.md)). The table above predicted 34 to 53%,
since one origin at 30% has the rate that each of three has at 80%. That guess was too high for origins with one worker:
bursts are 2.4 times the mean, they take more than half of that worker, and the load spreads again, as it should. On
packages it gained nothing warm (0.85 against 0.88) and halved the cold cost (0.89 against 0.38 and 0.48), because fewer
memory caches fill.

### Input moderation

A worker whose connections would wake it more than three times in `input_interval` reads its links once per interval, and
holds its output for up to 1 ms while a nearby barrier is in flight, so that each link gets one write per round. It counts
changes of connection between frames, so a lone client is never delayed, however fast it is. Small files, warm, 30%, one run:

| `input_interval` | 1 ms | 2 ms | **4 ms** |
|---|---|---|---|
| Ratio to nginx | 0.90 | 0.89 | 1.13 |
| Session p99, loopback (nginx: 5 ms) | 24 ms | 24 ms | 29 ms |

Under 2 ms nothing changes, because the barrier's own interval already paced the worker. The price is half an interval per
round trip, on average, for clients that are 20 to 100 ms away. A longer interval would keep gaining, at a cost that
clients could notice.

### Idle origins

Three idle origins took 0.1 cores, a quarter of their total at 30% of the long tail. Each RPC connection had its own 250 ms
timer; they now share one. That was not measured apart. Raft's heartbeats, five per election timeout, remain.

### The outage reserve and shared scans

The first `hot-image` run with [outage reserves](outages.md) gave 1.5x nginx on Zen 3, at 3.0 tagged bytes per delivered byte.
The workload held its clients back for 15 s, so their mean rates, and with them the reserves, were still growing a minute later.
It no longer does. A second cause was in the product: the reserve followed the higher of the mean and the recent rate, and two
minutes times the jitter of the latter is more than the distance within which downloads share a scan. One origin, 2,000
clients, HMAC-SHA1, development profile, three runs side by side on a shared Zen 5:

| | GB per CPU-second | Tagged per delivered byte |
|---|---|---|
| No reserve | 7.99 | 1.12 |
| The higher rate | 6.29 | 1.10 |
| **The recent rate only from 2.5 times the mean** | 7.67 | 0.98 |

## Not kept or not built

| Candidate | Evidence |
|---|---|
| Caching a window only at its fourth miss, or never | [verified-loading.md](verified-loading.md#the-first-write-to-new-memory) |
| One control thread instead of four | Long tail, cold: 0.46 and 0.50 against 0.44 twice. Small files: 0.70 against 0.76. It would limit fill and replication to one core |
| Packing small blobs into one file | Path lookup has 0.5 to 0.6% of the long tail's samples, and reading 2.5%. Not built |
| Smaller load and verification units | A small file is already read and hashed alone. BLAKE3 has 3 to 5% on the long tail. Not built |
| Waiting to fill SIMD lanes | HMAC has 2% on small files and 6 to 8% on the long tail. A round's records already share a batch. Not built |
| Fill from the tagging cache | Fills go to origins by hash and tagging concentrates, so two of three would miss. Not built |
| Moving links to fewer workers | A link's connections, keys and scheduled tags belong to one worker. Not built; see the figures with four workers in [performance.md](../docs/performance.md) |

## What remains

- **Packages.** Unshared HMAC-SHA256 runs at 2.5 to 3.2 GB/s on Zen 5 and 1.7 on Zen 3, and nginx at about 1.0. The target
  of 2.5x is therefore the kernel's roofline with no other cost. At 30% HMAC has 34% of the samples, scheduling 18%, and
  the consensus and control threads a quarter.
- **Small files and the long tail.** Wake-ups, as above. Every request needs a barrier, and so a second origin.
- **Cold long tail.** The origin sends 42% of the delivered bytes over TLS itself, after reading and verifying them, and
  tags all of them. Its control threads alone cost about as much as nginx does in all.
- **Warm packages did not improve:** 1.22x against 1.25x for commit 0bbc685, on Zen 5. The session p99 of small files at 30% is
  48 ms against nginx's 9, as it was before. Tagging short bulk tasks on an idle worker would save two of three wake-ups per
  credit, about 15% by the profile, and was not built.
- **The hot image** is at 6.4 and 4.4 GB per CPU-second against the shared kernels' 12 and 4.8. nginx reached 1.3 to 1.6 in
  those runs, so the targets of 10x and 5x lie above both rooflines there. With 8 origins and 2,100 clients, HMAC had 58% of the
  busiest origin's samples, and each idle origin took 0.03 cores: together a third of the 0.65 that 4 GB per CPU-second allows.
