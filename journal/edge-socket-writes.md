# Socket writes at the edge

## Problem

Encrypting and writing 256 KiB at a time has a roofline of 2.4 GB per CPU-second on loopback, and the target of twice nginx is about 1.8. A slow download must also take under 48 KiB, which excludes a write buffer per connection.

## Design

Records carry their own IVs, so ciphertext is disposable. All connections of a worker share one buffer, and a batch of about 16 full records, of any connections, is encrypted from the cache straight into it. After a short write the edge keeps only the rest of the record that was cut, and encrypts the later ones again. A slow download takes 11.9 KiB, tags included.

To waste little, the edge polls the socket before a bulk write, and writes at most a third of its send buffer. `TCP_NOTSENT_LOWAT` of 512 KiB bounds kernel memory: otherwise 10,000 slow clients with 4 MB buffers could ask for 40 GB.

## Where the time goes

Large files, one worker, `perf record -e cpu-clock`:

| Part | Share |
|---|---|
| `sendto` | 64%, of which 13 wake the receiver, 10 allocate pages and 5 copy |
| CBC kernel | 23% |
| `getsockopt` and `poll` before writes | 1 to 2% |

## Trials

`large-files` on a quiet machine, GB per CPU-second in three alternating runs of 2 s. nginx did 0.73 to 0.98.

| Variant | BBR (this kernel's default) | CUBIC |
|---|---|---|
| No poll and no limit on unsent bytes | 1.68, 1.69, 1.90 | 1.63, 2.10, 2.14 |
| Poll and limit (chosen) | 1.32, 1.76, 1.85 | 1.68, 2.01, 2.19 |
| The same with `TCP_CORK` | 1.51, 1.58, 1.58 | 1.65, 1.97, 2.03 |
| Cork, and 16 consecutive writes per socket | 1.36, 1.65, 1.66 | 1.87, 2.25, 2.29 |
| 16 consecutive writes without cork | 1.38, 1.46, 1.69 | |
| Cork, and 512 KiB writes | 1.45, 1.62, 1.87 | 2.11, 2.12, 2.16 |

- The poll and the limit cost nothing measurable.
- Corking was a wrong guess. Sixteen records are 4.02 loopback segments, so it should have saved one packet in five, but it gained nothing and was removed (`experiments/edge-socket-writes/cork.patch`).
- Longer turns gain up to 10% with CUBIC, lose with BBR, and delay other connections. They were not adopted.
- Congestion control matters more than any of these. It stays the operator's choice (`net.ipv4.tcp_congestion_control`), because BBR is the better one on lossy paths.

## Writes that end at a packet boundary

A later profile had 47% in `tcp_write_xmit`, whose cost is per packet, and only 14% in allocating, zeroing and copying pages. Page faults were absent from it, and so were allocations. With segmentation offload a packet holds just under 64 KiB, so 16 records are four full packets and one of about 1 kB.

GB per CPU-second with BBR, in two runs of seven alternating 1 s rounds, on eight reserved cores of a shared Zen 5 machine:

| Records per write | Packets | First run | Second run |
|---|---|---|---|
| 3, so that no packet waits for a pacing timer | 1 | 1.58 (1.41-1.96) | |
| **15 (chosen)** | 4 | 2.50 (2.13-2.71) | 2.57 (2.11-3.31) |
| 16 | 5 | 2.00 (1.72-2.18) | 2.26 (1.91-2.63) |
| 16 with `MSG_MORE` | | | 1.57 (1.41-1.74) |
| 31; 32 | 8; 9 | 2.30 (2.17-2.54) | 2.33 (2.06-2.58) |
| 63; 64 | 16; 17 | 2.50 (2.21-2.78) | 1.74 (1.55-2.01) |

So the fifth packet did matter, and corking was the wrong way to remove it. Leaving one CBC lane vacant is cheaper. Smaller writes follow the same rule (3, 7 or 11 records). The ratio to nginx rose from 1.98 (1.83-2.50) to 2.65 (2.25-2.89); `mixed` did not change (2.07 and 2.03). A network card has the same packet limit by default, but this was measured only on loopback.

`MSG_ZEROCOPY` was not built. Loopback copies such data anyway, the gain is at most that 14%, and each connection would hold its ciphertext until it is acknowledged.

## Eight workers: a miss

Eight workers deliver 9.4 GB/s against 2.1 for one: 4.4 times, where the target is 6.5 and nginx reaches 7.2 at a lower rate. The profile shows no lock or shared counter of the edge. It shows BBR's pacing timers, which are expensive in a virtual machine: arming them grows from 2% to 8% of the time, and timer interrupts take 14%.

To confirm that, the same load ran in a network namespace with each algorithm on the loopback route, on a shared machine. Cells are GB per CPU-second.

| Congestion control | One worker | Eight workers |
|---|---|---|
| BBR | 2.06, 2.18, 2.39 | 1.34, 1.40, 1.58 |
| CUBIC | 1.79, 2.46, 2.64 | 2.32, 2.35, 2.35 |

With CUBIC, eight workers keep 96% of one worker's efficiency. The clients then saturated only 4.1 to 5.6 cores of the edge (at most 13 GB/s, 5.3 times one worker), which suggested that a factor of 6.5 was there.

That guess was wrong. With 15-record writes and a [cheaper client](benchmark-method.md#a-cheaper-client) that saturates the edge, `experiments/edge-socket-writes/run-scaling` gives these GB/s on an idle 32-core Zen 3 guest without AVX-512 (five alternating rounds). Eight nginx workers deliver 6.3 to 6.6.

| Congestion control | Client | One worker | Eight workers | Their cores | Factor |
|---|---|---|---|---|---|
| BBR | OpenSSL | 2.04 (2.00-2.27) | 10.5 (10.2-11.0) | 7.4 | 5.1 |
| BBR | `--batch-records` | 2.17 (2.02-2.44) | 11.5 (9.9-11.6) | 7.9 | 5.3 |
| CUBIC | OpenSSL | 2.05 (1.97-2.14) | 10.7 (10.0-11.2) | 7.4 | 5.2 |
| CUBIC | `--batch-records` | 2.14 (2.13-2.37) | 12.2 (12.0-12.4) | 7.9 | 5.7 |

- Most of the loss is outside the process. On 16 Zen 5 cores, three runs each, one worker does 2.71-2.87 GB per CPU-second, five workers 1.90-2.28, and five separate edges of one worker 2.07-2.38. nginx, at half the rate, loses nothing.
- From one worker to five, pacing timers grow from nothing to 15% of the profile. The CBC kernel, which shares nothing, takes 42% longer per byte, and zeroing socket pages 61% longer. That points to memory bandwidth or to sibling hardware threads; the guest has no counters to distinguish them.
- With eight workers, BBR and the cheaper client, 16, 15, 31 and 63 records per write give 10.8, 11.6, 11.9 and 12.3 GB/s. The last two need two and four times the kernel memory per fast client, and were not adopted (`PACKETS` in `experiments/edge-threading-and-io/product-variants.patch`).
- The `fq` queueing discipline, which paces without a timer per socket, could not be tried: this kernel is built without it.

## Eight workers on Zen 5

On an idle 32-core Zen 5 guest, five rounds each, eight workers gave 5.5 times one worker with BBR (1.93 against 2.70 GB per
CPU-second), and 6.9 times with CUBIC and the cheaper client (2.62 against 2.96). Those two changes were not timed apart there.

## Full writes from the start

A connection's limit on unsent bytes starts at 64 KiB, so its first writes fill few CBC lanes. Starting at 512 KiB gained nothing clear on `bench-deployed packages --scale 0.2 --phases hits`
(Zen 3): 1.86, 1.80 and 1.88 times plain nginx, against 1.61, 1.87 and 1.87.

Three whole runs could not resolve it. With [variants that alternate within one run](read-schedule.md#method), on Zen 5, it gave 1.07, 1.10 and 1.02 on `packages` hits, with slots of 0.1, 1.5 and 0.5 s,
and 1.09 on the relay thread of the long tail, both warm and on hits. Whole runs of `packages` still show no gain: the finished build had 0.95 (0.91-1.04) and 0.98 (0.93-1.05)
times the efficiency of commit 641a6ea, with equal profiles. A connection now starts with its share of 32 MiB per worker, which is 64 KiB again from 512 connections on.

## What is left on package hits

| Share of the edge's samples | |
|---|---|
| CBC | 25% |
| Allocating, zeroing, filling and freeing socket pages | 26% |
| TCP's transmission, with the receiver's side of loopback | 19% |
| Sleeping and waking; timer interrupts; link reads and writes; polls before writes | 6%; 5%; 5%; 3% |

The first three are the roofline, so at most 1.4 times today's rate is possible. CBC runs at 7.7 GB/s there. Alone it reaches 14.5 from memory, and 8.4 to 13.9 beside eleven copies of itself, so the difference is the other cores' load.
In that loop no other prefetch distance, hint or order, and no software pipeline, gained over 2%. In the product, each ±0.01 to 0.02:

| Variant | Bytes per CPU-second |
|---|---|
| No `getsockopt` once the send buffer is large | 1.00 |
| Batches of 28 records | 0.99 |
| Four consecutive writes per socket | 1.03, 1.01 |
| Limit on unsent bytes of 256 KiB | 0.99 |
| 1 MiB, with writes of 15; 31 records | 1.02; 1.01 |
| 2 MiB, with writes of 63 records | 1.04, 1.03, 0.98 |
| Non-temporal prefetch of the plaintext | 1.00 |
| Prefetch of the output | 0.99 |
| That, and a different distance for each lane, into L2 | 0.94 |

`vmsplice` would avoid the socket pages, but nothing reports when a local receiver has released a page, so a reused buffer could corrupt a response. It was not built.
