# SIMD kernels for HMAC and CBC

## Problem
An origin computes an HMAC over every byte that it serves, and an edge encrypts every byte with CBC. Both are serial within a record. On one Zen 5 core the library reaches 1.2 GB/s (HMAC-SHA1), 1.0 (HMAC-SHA256) and 0.9 (CBC), which is no more than nginx delivers with everything included. Records are independent of each other, so the parallelism has to come from processing several at once.

## Measuring on shared cores
`cargo run --release -p splitkey-crypto --example kernel_throughput [FILTER]` prints all figures below. One binary gave between 9.4 and 18 GB/s from one second to the next, probably because the virtual cores are hardware threads whose siblings others use. Alternating whole runs could not resolve 10%. What worked: run all variants at the same time, pinned to the same core, and divide by thread CPU time. The kernel's time slices then alternate them every few milliseconds, and equal code agrees within 3%. Compare figures only within a row.

## Sharing the message schedule
Connections that tag the same record differ only in the key and the first block, so SHA's message expansion can be done once. There are two ways to assign the 16 lanes of a vector.

| Lanes | Connections needed | Other properties |
|---|---|---|
| 16 connections, one record (the prototype before this repository; not rebuilt) | 16 gained 1.4x, 48 gained 2.5x | Vacant lanes are wasted; unshared work needs a second layout |
| **16 records of a 256 KiB window, one connection** | see below | The schedule goes to a 5 KiB buffer; two or three connections then run their rounds interleaved, which hides the 2-cycle vector latency |

| GB/s of tags, from memory, one run | library | SHA-NI | 1 connection | 2 | 3 | 4 | 8 | 16 | 48 |
|---|---|---|---|---|---|---|---|---|---|
| HMAC-SHA1 | 1.14 | 2.2 | 4.0 | 5.1 | 6.6 | 7.1 | 9.5 | 10.9 | 11.3 |
| HMAC-SHA256 | 0.93 | 1.2 | 1.5 (2.0 to 3.2 in all later runs; cause not found) | 3.1 | 3.8 | 3.9 | 4.4 | 4.9 | 5.1 |

Eight connections already get about 85% of the limit, and any count works. That decided the scheduler's design: it needs groups of 16, not 48, and so a third of the lookahead (tag-scheduler.md).

The limit is the rounds: 6 vector operations each for SHA-1 and 16 for SHA-256. At four operations per cycle and 2.6 GHz that is 22 and 10.4 GB/s for a whole core, and half of it for one of two busy hardware threads. The best samples were 18.3 and 7.6.

## Unequal lengths
Headers, small files and the ends of ranges go through a lane scheduler: a lane takes the next record when its own ends, and each step picks the kernel for the number of occupied lanes.

| 16 KiB records in a batch, GB/s, cached | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| HMAC-SHA1 (SHA-NI below 7 lanes) | 1.25 | 2.1 | 2.1 | 2.6 | 4.6 |
| CBC (AES-NI up to 2 lanes) | 0.88 | 1.8 | 3.5 | 6.9 | 6.5, then 9.0 (first row below) |

A 64 KiB response fills only four lanes, so both nodes batch across connections.

## Each change by itself

| Change | Before | After | Kept |
|---|---|---|---|
| CBC: hide the round keys' address from the optimizer, which had hoisted all 44 loads and spilled them to an unaligned stack | 6.1 | 8.9 | yes |
| Prefetch 3 lines ahead, from memory: CBC; HMAC-SHA256 | 6.5; 1.8 | 7.2; 2.0 | yes |
| Prefetch 8 lines ahead instead of 3, HMAC-SHA1 | 3.6 | 3.4 | no |
| HMAC: inline the transposition without bounds checks and issue one prefetch every fourth round instead of 16 together. Cached, 1 connection; from memory, 8 connections | 5.4; 9.2 | 5.9; 11.4 | yes |
| Also prefetch the whole next window sequentially | 6.2 | 6.0 | no |
| A different prefetch distance for each lane, against DRAM bank conflicts | 6.2 | 6.4 | no, within noise |
| Pin the instruction order with volatile barriers | 4.0 | 4.0 | no |

Wrong guess: the unshared kernel looked latency-bound, but its speed follows its instruction count (about 1,060 per block against 520 shared), so reordering gains nothing. Unshared hashing from memory stayed 15 to 25% below cached with every prefetch pattern.

## Copying the next block early
In an origin's profile, 21% of the unshared SHA-1 kernel's samples were on the 50 instructions that load a block, against 5% for any other 50. Records are 16 KiB apart, so the 16 lanes map to one set of a 12-way L1 cache, and the 13-byte header makes every load cross a line. The kernel now copies one lane's next block to a contiguous buffer in every fourth round. That adds 32 instructions and hides the misses.

| HMAC-SHA1 from memory, one connection, GB/s | Before | After | Kept |
|---|---|---|---|
| Copy the next block (three runs) | 7.0; 5.5; 6.6 | 7.8; 6.3; 7.9 | yes |
| Remove the copy's bounds check (two runs) | 7.3; 6.4 | 7.8; 6.9 | yes |
| Prefetch into L2 only | 7.0 | 6.3 | no |
| Prefetch the first lines of all records before the window | 7.0 | 7.1 | no |
| Prefetch 2 or 5 lines beyond the copy instead of 3 | 7.3 | 7.3; 7.2 | no |

Two connections gain 12%, and sixteen 2%. SHA-256, whose rounds take longer, gains at most 3%. With real clients (`large-files`, 5 alternating rounds), the origin gained 1.12x (1.05-1.29) alone and 1.19x (1.05-1.27) as one of three. So the earlier conclusion, that speed follows the instruction count, was incomplete.

## CPUs without AVX-512
These had no shared schedule, so a hot image cost them as much as distinct files. The loops in `kernel.rs` are now generic over the register type, and both candidates were built from them. All figures are from Zen 5 with the backend chosen explicitly. A whole origin on Zen 3 gained 1.5x (tag-scheduler.md).

| GB/s of tags from memory, by connections | 1 | 2 | 3 | 8 | 16 | 48 |
|---|---|---|---|---|---|---|
| SHA-1: SHA-NI, three records interleaved | **2.9** | | | | | |
| SHA-1: SHA-NI, shared | | 2.7 | 3.4 | 3.9 | 3.8 | 4.0 |
| SHA-1: AVX2, shared | 2.7 | **3.7** | **4.4** | **4.7** | **5.3** | **5.3** |
| SHA-256: SHA-NI, three records interleaved | **1.7** | | | | | |
| SHA-256: SHA-NI, shared | | 1.6 | **2.0** | **2.3** | **2.5** | **2.6** |
| SHA-256: AVX2, shared | 1.0 | 1.2 | 1.2 | 1.4 | 1.5 | 1.6 |

Bold cells are in use. The previous code gave 3.2 and 1.5 in the same run, at any count. AVX2 has no rotation, which SHA-256 needs six times per round and SHA-1 twice.

The generic loop made unshared SHA-NI 15 to 25% faster for SHA-256 and 5% slower for SHA-1. A lone 256-byte record takes about 50 ns longer. One attempt inlined the AVX-512 loop into its caller and ran at 3.3 GB/s instead of 8.3 with nearly the same instruction count; the cause was not found, so run the example after any change.

CPUs without SHA-NI still use the library.

## Three SHA-256 states in a rolled loop

Three signers of one chunk ran at 4.6 GB/s, against 6.2 for two and 7.4 for four. A round's dependency chain is 8 cycles on Zen 5 and its 16 operations
need 4, so pairs only just fill the pipelines, and triples should be faster. Fully unrolled, the triple had 4,254 instructions, 586 of them stack accesses.

GB per CPU-second on cached content, shared Zen 5 machine. Rows 1 and 3 to 5 ran at the same time on one CPU; medians of 9.

| Signers | 2 | 3 | 4 | 8 | 16 | 48 |
|---|---|---|---|---|---|---|
| Unrolled pairs (commit 8e5b3ee) | 5.4 | 6.7 | 7.0 | 7.8 | 8.3 | 9.1 |
| Unrolled triples, each round in assembly | 5.9 | 7.9 | 7.2 | 6.7 | 7.4 | 10.2 |
| Pairs, 8 rounds per iteration | 6.1 | 8.0 | 7.5 | 8.1 | 8.6 | 9.0 |
| Triples, 8 rounds per iteration, in assembly | 6.3 | 7.8 | 7.2 | 9.2 | 9.9 | 10.9 |
| **The same with intrinsics** | 6.1 | 7.9 | 7.1 | 9.4 | 9.9 | 11.0 |

- The first guess was that the compiler did not unroll the loop over the three states. Forcing that changed nothing.
- The 4.6 GB/s came from the development profile. With one code generation unit, as in a release, the old triple gave 6.7 to 7.2.
- SHA-1 and the SHA-NI kernels are unchanged within 4%. 16 operations on four pipelines bound SHA-256 at 4 bytes per cycle, 13.6 GB/s at 3.4 GHz.

## CBC with 256-bit VAES

Zen 3 has VAES without AVX-512, and used the eight AES-NI lanes. `kernel_throughput CBC` on a busy Zen 5, GB per CPU-second for records of 16 KiB, cached; streaming:

| Records | AES-NI | 256-bit VAES | 512-bit VAES |
|---|---|---|---|
| 4 | 4.07; 3.70 | 3.44; 3.23 | 4.47; 4.10 |
| 8 | 6.48; 4.24 | 6.52; 5.57 | 8.45; 7.13 |
| 16 | 6.56; 4.29 | 8.12; 7.12 | 13.4; 8.68 |

Up to four lanes keep AES-NI. The kernel was not timed alone on Zen 3.
