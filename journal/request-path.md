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

## Not built

| Candidate | Bound | Why not |
|---|---|---|
| ECDSA nonces computed in batches, with one inversion | 25 µs | A signature's nonce now depends on the key and the message. A stored nonce would be used twice by two copies of one memory snapshot, which discloses the site's key |
| One ephemeral key for several connections | 14 µs | It weakens forward secrecy |
| Session resumption | 88 µs, for clients that resume | A retry must have fresh keys, and a package manager starts a new process for each run |
| A pool of ephemeral keys, generated while the code is hot | 3 µs | Key generation takes 16 µs after the caches are flushed, against 14 |
| `graviola` for the signature | none | 20 µs hot and 29 cold, against AWS-LC's 19 and 25 |
| X25519 and the PRF without AWS-LC's object layer | 12 µs | More `unsafe` code around keys, for 2% |
| A handshake of our own instead of rustls | 45 µs | It would be the largest remaining gain, 6 to 14% of a session. It would also put unreviewed protocol code in front of the site's key, and would not reach the target at light load |

These bounds are estimates from the profile and the loops above.
