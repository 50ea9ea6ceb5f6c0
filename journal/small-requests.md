# Small requests and mixed traffic at the origin

## Problem

The targets are 2x nginx per CPU-second on 4 KiB files, 304s and 64 KiB files, and 2.5x on mixed traffic.

## Measurements

`scripts/benchmark WORKLOAD`, one worker per node. Cells are the median (range) of per-round ratios to nginx.

| Workload | Quiet machine, before the TLS tuning | Load average 50 to 115 |
|---|---|---|
| 4 KiB and 304 | 3.99 | 1.93 (1.63-2.08); 1.86 (1.60-2.36) |
| The same with 3 origins | | 1.05 (0.57-2.17); 0.67 (0.51-1.26) |
| 64 KiB | 3.25 | 2.94 (2.56-3.52) |
| Mixed | 1.66 | 2.02 (1.70-2.23) |

## Three origins

One edge's 20,000 to 45,000 requests a second leave each of three origins mostly idle, so few requests share a barrier.
The consensus threads take 31% of the CPU, and the kernel 38% in all, led by context switches and wake-ups.

Starting at most one barrier per millisecond on a busy worker (`experiments/small-requests/paced-barriers.patch`) gave
1.03 (0.68-1.27) with three origins and 1.02 (0.87-1.10) with one. It adds latency and showed no gain, so it was not kept.
On that machine requests probably arrived in bursts over 1 ms apart already. It also saved no wake-up, which the second pass did.

## Mixed traffic

Half of the bytes use each MAC, so unshared tagging is limited to 3.4 GB/s. The origin tags 1.13 to 1.21 bytes per byte
delivered, because of aborts and of lookahead for slow clients, and a tenth of the 440 kB downloads need a handshake. That
puts the limit near 2.3 GB per CPU-second, about 2.5x nginx with no other cost at all. The measured 1.5 GB is about half
HMAC and 8% kernel; the rest is handshakes and per-request work. At 840 requests a second, waiting 1 ms would not fill a
16-lane batch, so no such delay was built.

## Second pass: wake-ups

With three origins, `4k` cost 22 µs per request against 10 µs with one. Each origin woke about seven times per 2 ms round:
the worker for each arrival, which then only waited for the next round, and the consensus thread for the rest.

Rows are `4k --origins 3` in 4 to 6 rounds of 1.5 s on 8 reserved cores of a shared
Zen 5 guest. Two copies of one code path differed by 3% in the median and up to 19% in a round.

| Change | Gain | Kept |
|---|---|---|
| AWS-LC opens client records ([tls-library.md](tls-library.md)) | 1.09 (0.96-1.14) | yes |
| The worker [drives the round](read-barrier.md), and ignores its links until the next can start (not measured apart) | **1.48** (1.39-1.61) | yes |
| After a batch of 8 or more, the barrier begins between the socket read and the decryption | 1.19 (1.02-1.43) | yes |
| The peer's worker answers probes instead of its consensus thread (`answer`) | 1.14 (0.96-1.33) | no |
| The same, and a probe also starts the peer's own round if it is nearly due (`answer-locked`) | 1.10 (1.07-1.25) | no |
| Replies are read only at the next round, for one wake-up per round (`pipelined`) | 0.87 (0.83-0.96) | no |
| Program text in huge pages (`experiments/small-requests/huge-text.c`) | 0.98 (0.75-1.04) | no |
| Each origin pinned to a core (three runs) | 51,000 against 49,000 per CPU-second | no |
| `barrier_interval` of 3 ms (three runs) | 44,000 against 49,000 | no |

The second row's build is the reference for all later rows. The three named variants are in
`experiments/small-requests/fewer-wakeups.patch`; the binary's file name selects one.

- `answer` lets one origin's saturated worker delay the other origins' requests, and helps only origins with one busy worker.
- `pipelined` and a longer interval lengthen each request, so the 128 closed-loop clients sent fewer and batches did not grow.
- The early barrier saves a wake-up only if the reply arrives during the decryption, about 0.1 ms. Origins further apart
  gain only that much latency.
- Ignoring the links delays handshake flights too. With 64 closed-loop clients on loopback, a new connection's download
  took 10.5 ms instead of 8.5, and the rate fell from 7,200 to 5,800 a second, on 1.6 cores instead of 2.8. The first byte
  at a 100 ms round trip did not suffer: p99 107.5 ms (106.5-107.5) against 108.5 (107.5-108.5) on an idle machine. On the
  shared one, builds with and without the change both ranged up to 117 ms.
- With several busy workers the consensus thread still drives, and only the pacing applies. Two workers with six edges
  gained 1.15 (0.95-1.36). Four workers with one edge, which already batches its link, gained nothing: 0.95 (0.87-1.01),
  although they woke 30% less often.

### Link-time optimization

Idle 32-core Zen 3 guests; gains over the default profile, whose clean build took 150 s beside two other builds.

| With `codegen-units = 1` | `4k`, three origins | `handshakes`, three origins | One origin | Build |
|---|---|---|---|---|
| **Thin** | 1.05 (1.03-1.16) | 1.02 (1.00-1.13) | `mixed` 1.07 (1.02-1.09) | 238 s |
| Fat | 1.13 (0.99-1.42) | 1.03 (1.03-1.14) | `4k` 1.08 (1.00-1.17) | 352 s |

The ranges do not separate the two, and every `cargo install` would wait for fat LTO's single thread.

### Result

On those guests, ratios to nginx. "Three times the load" is `--edges 3` with three times the clients, against three nginx
workers. It gives each origin the load that one nginx worker gets.

| Workload, three origins | First release | Now, without LTO | With thin LTO |
|---|---|---|---|
| `4k` | 1.40 (1.23-1.49) | 2.44 (2.15-2.53) | 2.53 (2.32-2.91) |
| `4k`, three times the load | 2.31 (2.16-2.59) | 3.28 (3.10-3.85) | |
| `handshakes` | 0.91 (0.85-0.96) | 1.37 (1.24-1.44); 1.25 (1.22-1.61) on another guest | 1.45 (1.33-1.53) |
| `handshakes`, three times the load | 1.21 (1.17-1.39) | 1.78 (1.20-1.87) | |
| `mixed` | 1.13 (0.72-1.38) | 1.31 (0.95-1.63) | 1.42 (0.90-1.72) |
| `mixed`, three times the load | 1.54 (1.47-1.62) | 1.96 (1.76-2.10) | 1.97 (1.93-2.12) |

The shared Zen 5 guest gained as much from a lower start: `4k` went from 0.83 (0.55-0.89) to 1.41 (0.87-1.63), `64k` from
1.47 (1.35-1.53) to 1.95 (1.88-2.07), and `handshakes` from 0.75 (0.65-0.85) to 0.99 (0.86-1.12), all without LTO.

What remains, from profiles on that guest:

- **`4k`:** the kernel 33%, opening records 10%, and about 5% each for allocation, path lookup, HMAC, HTTP and the tag
  port. A cache of resolved paths could save about 6%. It was not built, because it would be a second place where a stale
  version could survive.
- **`handshakes`:** the peers' answers take 8% and the worker's system calls 13%. X25519's inner loop takes 35 µs with one
  origin or three, but the rest of the user time nearly doubles. We attribute that to cold caches and branch predictors
  after each sleep; the guests have no hardware counters to confirm it. A 4 ms interval gained 4% (one run), and huge pages nothing.
- **`mixed`:** the benchmark downloads each file once before it measures, which warms one origin of three. In a profile
  after 10 s, zeroing new pages for the memory caches took 27%, and the consensus threads 7%.

## The edge's credits, as released in 0.3.0

This implementation sends all credits once a second. It sends one earlier with a request, when the queue would not last until then, and when the queue falls below 2 MiB. It delays Close, ClientEof and alert records by up to 20 ms, so that they share a write.
