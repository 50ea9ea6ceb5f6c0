# The cost of a handshake and a request at the origin

## Problem

On `small-files` of the [daily benchmark](benchmark-method.md#daily-traffic), a session is one handshake and two requests. nginx needs 590 to 790 µs for it on Zen 3,
so 2.5 times its rate leaves all origins 235 to 315 µs. Release 0.4.0 needed 520 µs at heavy load and 1,330 at light load.

## Profile

Three origins at 3,000 requests a second on a busy Xeon (Emerald Rapids), before wake-ups were reduced: 744 µs per session, without link-time optimization.
"Hot" is the median of a loop that does nothing else.

| Part | µs per session | Hot |
|---|---|---|
| X25519 agreement | 39 | 32 |
| ECDSA P-256 signature | 35 | 19 |
| X25519 key generation | 14 | 9 to 14 |
| Five runs of the PRF | 12 | |
| The rest of the handshake: parsing, encoding, key setup, Finished | 43 | |
| Opening the client's records | 10 | |
| Parsing, lookup, headers, admission and statistics of two requests | 55 | |
| Tags, and packing the heads | 57 | |
| Sockets, sleeping and waking, barriers, control threads | about 480 | |

**Roofline.** With AWS-LC's primitives and a new key for every connection, a handshake cannot take under 60 µs, and takes 143. The largest part of the 55 µs is the path lookup with 8.
Trivial functions cost microseconds: formatting two dates takes 3. So the cost is that code and data are cold after each sleep, and changes that affect all code gain more than changes to one function.

## Options

Ratios of CPU time per request to the unchanged build, at 1,000 and 4,000 requests a second. Medians of four alternating rounds of 2 s on that machine, with a load average of 40 to 150; ranges overlap by up to 10%.

| Change | Origins | Edges | Kept |
|---|---|---|---|
| **Code and constants in huge pages of the page cache** | 0.88, 0.92 | 0.93, 0.93 | yes |
| The same in anonymous huge pages (two pairs of simultaneous runs) | 0.91-0.95, 0.86-0.92 | 0.98-0.99, 0.96-0.98 | no: a private copy of 58 MB, and profilers lose the symbols |
| Profile-guided optimization, trained on all four kinds of traffic, with huge pages in both builds | 0.91, 0.98 | 0.91, 0.97 | no: two builds and a benchmark for each release, and `cargo build` would not get it |
| glibc's allocator | 1.06, 1.12 | 0.98, 1.07 | no |
| tcmalloc | 0.97, 1.00 | 0.91, 1.01 | no: within the noise |

**Huge pages.** The binary has 33 MB of code, and a request's functions are spread over it. The linker now aligns the segments to 2 MiB, and origins and edges call `madvise(MADV_COLLAPSE)` on a thread at their start.
That takes 20 ms, or 100 the first time. All processes of one binary share the pages, but each one's resident size shows all of them, about 40 MB. It worked on ext4 and tmpfs under Linux 7.3, and `FilePmdMapped` in `/proc/PID/smaps_rollup` shows whether it did.
Where the call fails, a node runs as before. The guests have no hardware counters, so TLB misses are the presumed cause. nginx gets no such treatment.

## Footprint

`valgrind --tool=callgrind --dump-instr=yes` on one origin without LTO, for a session of two requests: 69,000 distinct instructions in 1,410 functions, 6,425 cache lines (411 kB) and 604 pages.
AWS-LC reads another 200 kB of tables for each handshake. Zen 3 has 512 kB of L2 cache, which the kernel's network code needs too. Apart from curves and hashes a session runs about 250,000
instructions, which would take 30 µs at two a cycle. So most of the time is stalls, even at heavy load. (rustix's use of the vDSO crashes under valgrind; we patched it out of a copy of the binary.)

| Option | Relay threads at light load, three simultaneous pairs on Zen 5 | Kept |
|---|---|---|
| The session's 1,337 functions next to each other, by `--symbol-ordering-file` | 1.03, 0.97, 0.98 | no: within the noise, and the list would need maintenance |
| `panic = "abort"` | | no: a miss in the catalog's page cache unwinds |
| Fat LTO | Not measured | no: the build had not ended after 11 minutes on 32 cores |
| Profile-guided optimization, again | Not measured. The first profile was unreadable, and the second build timed out | no: symbol names depend on `Cargo.lock` and the version, so a committed profile would silently stop matching |

To try PGO again: nodes end by `_exit` or a signal, so the profile needs `LLVM_PROFILE_FILE=%p%c.profraw`, `-Cllvm-args=-runtime-counter-relocation` and `-Cllvm-args=-disable-vp`. Without the last, `llvm-profdata` calls it truncated.

## Allocations

The wrong guess above was that the allocator did not matter. mimalloc's fast path had 3.5% of the relay threads' samples at light load and 4.4% at heavy load, 84% of them after the load of the next free block.
It reuses a freed block only after the rest of its page's free list, so temporary allocations cycle through cold memory. `splitkey-allocator` puts a LIFO list for each size class in front of it, on relay threads only.

Three rounds of `small-files` on an idle Zen 3, in the release profile, with the cache off and on in one binary. µs per request:

| | Origins, off | On | Edges, off | On |
|---|---|---|---|---|
| 1,000 requests/s | 339, 397, 381 | 348, 397, 348 | 307, 351, 331 | 300, 328, 299 |
| 5,000 | 197, 243, 185 | 178, 207, 189 | 174, 187, 171 | 164, 183, 170 |

That is about 4% on average, and single runs differ by more. The allocator's functions have left the profile. The C libraries' allocations still go to mimalloc directly.

## The p99 of heavy load

It was over 300 ms, and no setting of the origins changed it. The load generator was saturated: it used 4.7 cores on average, bursts are 2.4 times the mean, and it had 8 threads.
With 16, the p99 of the same build on the same idle machine fell from 324 to 38 ms (one run each). That is now the default. nginx's stays at 319 ms, because the bursts need 7 cores and it has four workers.

That was most of it, but the p99 of heavy load is still above release 0.4.0's. Three rounds of commit 5353089b on an idle Zen 3, with `--scale 0.4 --duration 2s` and thin LTO in 16 units:

| New; 0.4.0 | Origins to nginx | Relay threads, µs per request | Session p50, ms | p99, ms |
|---|---|---|---|---|
| `small-files`, light | 1.05-1.25; 0.65-0.79 | 267-282; 389-426 | 4.1-4.4; 4.2-4.5 | 7.5-8.1; 11-12 |
| `small-files`, heavy | 1.76-1.80; 1.36-1.41 | 143-145; 183-190 | 11-12; 18 | **40-54**; 30-34 |
| `long-tail`, light | 1.10-1.39; 0.68-0.86 | 112-141; 167-200 | 4.8-5.5; 5.6-6.3 | 11-14; 14-17 |
| `long-tail`, heavy | 1.90-2.11; 1.28-1.35 | 86-93; 127-129 | 7.4-7.7; 9.2 | **29-37**; 28-30 |

The medians at light load are below 0.4.0's in every round. We did not trace the rest of the p99. The suspect is the start of a burst: workers double only after 20 ms of saturation, and 0.4.0 always ran all of them.
The relay threads' 143 µs on heavy small files equals the figure before these changes, from a run with 8 client threads. So this CPU, which has no IFMA, shows no gain there.

## What stands in the way

Shares of the relay threads' user time on `small-files` at 6,000 requests a second, on Zen 5. The kernel adds 26 to 36% of all samples in earlier profiles.

| Part | % | Limit |
|---|---|---|
| AWS-LC's signature | 11 | The site's key stays on the library |
| X25519 | 7 | 3.5 with full batches |
| The rest of the handshake | 23 | rustls's parsing, encoding and key setup, and our PRF |
| Tags | 10 | A record is serial, and a turn has few |
| Parsing, lookup, admission and the head | 13 | The path lookup has 3.6, mostly cache misses on boxed keys |
| Opening the client's records | 3 | AWS-LC's constant-time code |
| Packing the heads | 1.7 | `lz4_flex` hashes its dictionary for every head |

No change that we found in the last four rows would save more than 1% of an origin. Batches across the shards of a worker would save at most what one shard instead of four does:
3 to 6% on `long-tail` and 2 to 4% on `small-files` (three simultaneous pairs each), and that raised the median session by 3 to 18%.

## Not built

| Candidate | Bound | Why not |
|---|---|---|
| ECDSA nonces computed in batches, with one inversion | 25 µs | A signature's nonce now depends on the key and the message. A stored nonce would be used twice by two copies of one memory snapshot, which discloses the site's key |
| One ephemeral key for several connections | 14 µs | It weakens forward secrecy |
| Session resumption | 88 µs, for clients that resume | A retry must have fresh keys, and a package manager starts a new process for each run |
| `graviola` for the signature | none | 20 µs hot and 29 cold, against AWS-LC's 19 and 25 |
| A handshake of our own instead of rustls | 45 µs | It would be the largest remaining gain, 6 to 14% of a session. It would also put unreviewed protocol code in front of the site's key, and would not reach the target at light load |

These bounds are estimates from the profile and the loops above. [handshake-kernels.md](handshake-kernels.md) has what was built later.
