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

## Eight workers: a miss

Eight workers deliver 9.4 GB/s against 2.1 for one: 4.4 times, where the target is 6.5 and nginx reaches 7.2 at a lower rate. The profile shows no lock or shared counter of the edge. It shows BBR's pacing timers, which are expensive in a virtual machine: arming them grows from 2% to 8% of the time, and timer interrupts take 14%.

To confirm that, the same load ran in a network namespace with each algorithm on the loopback route, on a shared machine. Cells are GB per CPU-second.

| Congestion control | One worker | Eight workers |
|---|---|---|
| BBR | 2.06, 2.18, 2.39 | 1.34, 1.40, 1.58 |
| CUBIC | 1.79, 2.46, 2.64 | 2.32, 2.35, 2.35 |

With CUBIC, eight workers keep 96% of one worker's efficiency. The clients then saturated only 4.1 to 5.6 cores of the edge (at most 13 GB/s, 5.3 times one worker), so a factor of 6.5 is likely there but was not measured. The `fq` queueing discipline, which paces without a timer per socket, was not tried.
