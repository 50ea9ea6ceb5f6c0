# The origin's cost per byte on daily traffic

## Problem

On a mirror's daily traffic, origins gave 0.7 to 1.3 times nginx's bytes per CPU-second. This entry covers the part that follows bytes;
[tag-waste.md](tag-waste.md) has the tags that are never delivered, and [pipelines.md](pipelines.md) the window of small files.
Unless stated, figures are from a shared Intel Emerald Rapids guest, and `kernel_throughput` variants ran at the same time on one CPU.

## The kernels against their roofline

| GB per CPU-second, content in cache | Limit | Roofline | Measured |
|---|---|---|---|
| Intel, SHA-256, 16 lanes | 1,704 vector operations per 1,024 bytes, on two ports at 2.8 GHz | 3.37 | 3.10 |
| Intel, SHA-1, 16 lanes | About 790 | 7.3 | 6.2 |
| Intel, SHA-256, SHA-NI | 32 `sha256rnds2`, taken as 3 cycles each | 1.87 | 1.68 |
| Zen 3, idle, SHA-256 and SHA-1 with SHA-NI | Not computed | | 3.0 and 3.5 |

The clock rate is inferred from the shared kernel, which runs only the rounds. With 60% SHA-256 and content from memory, tags alone cost 0.28 CPU-seconds per GB on Intel, and nginx
0.87 to 1.0 for everything. So the ratio to nginx is at most 3.1 to 3.6 without sharing, and 2.5 on images leaves about a tenth of the time for all other work.

## Vacant lanes

A lane took the next record when its own had ended. So each batch ended with a few long records on SHA-NI, and every record interrupted all lanes four times.
Now first blocks, bodies, last blocks and outer hashes are four passes, and bodies are cut so that all lanes end together.

| GB per CPU-second from memory; responses with a median of 30 kB | 1 response | 2 | 4 | 10 | 16 records of 256 bytes |
|---|---|---|---|---|---|
| SHA-256, before | 1.79 | 1.88 | 2.11 | 2.35 | 0.72 |
| All four passes through the scheduler | 1.78 | 1.91 | 2.25 | 2.64 | 0.56 |
| **Passes of single blocks in plain groups; thresholds for this CPU** | 1.80 | 1.95 | 2.38 | 2.77 | 0.71 |
| SHA-1, before | 2.30 | 2.55 | 3.28 | 3.80 | 0.86 |
| **SHA-1, after** | 2.44 | 2.89 | 4.19 | 5.07 | 0.86 |

With their content in cache, batches of 256-byte records are 10% slower than before.

The number of lanes from which AVX-512 beats SHA-NI was tuned on Zen 5: 7 for SHA-1, where Intel needs 5. A table by vendor came first. Then unshared AVX2 was added
for the benchmark's Zen 3, on the guess that its SHA-NI hashes SHA-1 at 1.7 GB/s. It does 3.5, and AVX2 gains nothing there. With Intel's SHA-NI it gains 1.7x (1.58 to 2.68),
which helps Intel CPUs without AVX-512. So the first use now times the kernels. That gave the table's rates on Intel, and kept SHA-NI's on Zen 3.

| Not done | Why |
|---|---|
| Prefetch the start of each record of a chunk | Built again for Intel: 5.55 to 5.59 GB/s, within noise |
| Records of 4 kB, so that one short response fills the lanes | By calculation 7 to 12 µs of a lightly loaded request's 250, for four times the tags and the client's records |
| Keep the cached content transposed | 80 of 1,704 operations |
| Keep the message schedule | One core would have to read 22 GB/s |
| Let the worker tag long ranges itself | Sleeping and waking are 3% of a tagging thread's time, and small requests would wait |

## Preferring SHA-1

From memory on Intel, HMAC-SHA1 runs at 5.6 GB/s against 2.9; on Zen 3 at 3.4 against 2.9. An independent test of whole origins gave 1.26x. `tls.prefer_sha1` is off because of policy, not security.

## Descriptors

Each origin that held any descriptor sent every other an update each 100 ms, mostly empty. A download took an offer, the descriptor and its end, which each holder repeated to all others.
Now a new descriptor is sent without an offer, only an origin that has offered one repeats its end, and a sender sleeps until a change. A new incarnation in the catalog starts its sender anew, with probes
that back off to one in 5 s for each origin. Updates are batched for 50 ms for each peer, up to 1 s, so an origin sends about 20 a second at most.

On `images` at light load, with 3 origins, the control threads fell from 226 to 131 µs per request, and the origins from 734 to 592 (one run, together with the bound on waste).
What the control threads have left is mostly publishes and heartbeats. The cost: with 21 or more origins, a download that is under 1 s old may have no other holder yet.

## Where that leaves an origin

`benchmark-deployed` at about commit f338a3a7 with these changes, one round on the busy Intel guest. Origins to nginx:

| | Cold | Light | Heavy |
|---|---|---|---|
| `packages` | 0.72 | 1.19 | 1.44 |
| `images` | 0.61 | 1.18 | 1.37 |
| `long-tail` | 0.36 | 0.84 | 1.05 |

In profiles of heavy load, HMAC kernels had 46% of the samples on `packages`, about half on `images` and 22% on `long-tail`. The rest follows requests, connections and time.

## Cold origins

Of a cold origin's samples on `packages`, 42% were the first write to new memory. Loading was 5%, HMAC 16%, and serving fills about 10%: per GB of fill, 0.35 s to read it, 0.19 to verify it, 0.2 to copy and encrypt it, and 0.33 to send it.

- This guest returns free 2 MiB blocks to its host. A new huge page cost 1.3 to 1.5 s per GB, a recycled one 0.11, and small pages 0.38. `MIMALLOC_ALLOW_THP=0` gave 1.5x on `packages` and 1.6x on `long-tail`,
  one run each. It is not the default, because huge pages are three times as cheap wherever the memory is really there.
- Inserting a chunk only after several misses would move the cost into warm traffic ([verified-loading.md](verified-loading.md)).
- Serving fills from the cache of verified content would save about 0.6 s per GB of fill, or 3% of a cold origin while fills are spread over all origins. Not verifying fills would save less, and hide damage from the origin. Neither was built.
- With light load concentrated on one origin, a cold `packages` run loaded 0.17 to 0.21 bytes per delivered byte, where one copy is 0.17. Choosing a download's origin by its file was therefore not built.
