# Benchmark method

The main figure is client-verified gigabytes per origin CPU-second, as a ratio to nginx. It needs a client that checks
every byte without becoming the bottleneck, a peer that is not slow by accident, and CPU time and bytes from the same
interval. `scripts/benchmark WORKLOAD` does this; `--help` lists the workloads.

## Method

- Each invocation writes a corpus with new content to `/dev/shm`, starts nginx and `splitkey dev` on it, downloads every
  file once through each address, and then runs the same load against each server in turn, three times. A ratio is the
  median of the per-round ratios.
- The client is the same for both. It offers TLS 1.3 and one CBC suite, as real clients do; nginx selects TLS 1.3 with
  AES-128-GCM and the origin selects split mode. Stock OpenSSL checks every record.
- CPU time is each process's CPU clock (all threads, user and system), read at both ends of the measured interval and
  summed over all origins or all edges. Bytes are those that clients verified inside that interval.
- `nginx cores` shows whether nginx's worker was saturated. `tagged/verified bytes` shows whether the origin's lookahead
  was in a steady state; a value under 1 means that the interval used tags computed before it.
- The default is one origin, whose read barrier crosses no network. Request and handshake figures should also be
  measured with `--origins 3`.

## Checking every byte

| Option | Cost | Ranges and aborts | Clients need |
|---|---|---|---|
| Hash of each file | 1.1 GB/s (SHA-256) to 4 GB/s (BLAKE3) | not checked | a manifest for each version |
| Compare with a copy | memory bandwidth | checked | every version of the corpus |
| AES-CTR keystream | about 5 GB/s | checked | the version, to derive the key |
| Counter sequence XOR a version mask (chosen) | one add, one shift and three XORs for each word | checked | nothing |

Only the last was built; the other rates are those of the libraries on this CPU. Because the mask is an invertible
function of the version, any eight consecutive bytes say which version they belong to, so a history records the version
that was delivered and does not rely on the ETag. The content is not random, which is harmless as long as nothing on the
path compresses it. The whole client (socket, TLS and check) handles 0.75 GB per CPU-second with CBC and 0.9 to 1.0 with
GCM. A paced connection costs it 45 kB, because plaintext lives on the stack only during a read.

That rate is a limit of the method: 32 cores of clients cannot saturate eight edge cores on large files, or eight origin
cores. `tools/tag-load` measures the origin's tag capacity without clients.

## A cheaper client

OpenSSL's SHA-1 is over half of the client's CPU time. With `--batch-records`, OpenSSL still runs the handshake and
writes requests, but the client decrypts with AWS-LC and checks 16 MACs at once with splitkey's own kernel. Padding,
MAC and content are all still checked. It handles 1.36 GB per CPU-second instead of 0.76 with AVX-512, and 1.12 instead
of 0.72 without, which saturates eight edge workers on 32 cores. It is off by default, because a bug in that kernel
would affect origin and client alike.

## Traffic

Package sizes are a truncated log-logistic distribution (median 59 kB, mean 1.5 MB). Random sizes would let one 200 MB
file at the top Zipf rank decide a run, so rank N takes the N-th quantile of the golden-ratio sequence.

Open-loop latency counts from the scheduled start. Arrivals come from a sleeping thread, because Tokio's timers have a
resolution of 1 ms, which is more than a small download takes. A paced client sets `SO_RCVBUF` to a quarter of a second
of its rate. With autotuning, the kernel would accept megabytes for it and hide stalls.

## Mistakes that would have produced false figures

- **nginx had a P-384 key.** It made 370 to 480 handshakes per CPU-second where about 1,900 were expected, and 36% of
  its profile was `bn_mul_mont`. rcgen's default algorithm is P-384. With P-256 it made 1,420 on the same busy machine
  and 2,900 on a quiet one. The handshake ratio would have been three times too high.
- **A saturated nginx never finished its handshakes.** With 10,000 paced clients that read from the moment they
  connected, it was still making 178 handshakes a second during the measured interval and delivered 0.09 GB per
  CPU-second (with the P-384 key). `--hold` pauses every client after its first record until all are connected. With
  both fixes, on a quiet machine: no handshakes in the interval and 0.88 GB per CPU-second.
- **Memory was divided by the client count.** In a run where admission control accepted 4,550 of 25,000 clients, memory
  per connection looked five times too small. It is now divided by the responses that are open at the end.
- **A download that was waiting for `Retry-After` when the run ended counted as lost.** With 35 complete images, two
  such downloads gave a completion of 95%. They now count as unfinished; the 503s remain in `failed requests`.
- **Sizes passed to child processes as `ByteSize` were rounded** by its JSON form (150,000 became 150,016), and panics
  in detached client tasks were not reported. Sizes are integers now, and a panic fails the run.

nginx's configuration adds three settings for large client counts: `multi_accept`, `reuseport`, and from 1,000 clients
`sndbuf=128k`, because 10,000 autotuned send buffers of up to 4 MB exceed the kernel's TCP memory limit.

## First results

Commit 7c03207, a quiet 32-core AMD EPYC guest, one origin and one edge with one worker each, nginx 1.31.1 at 0.99 to
1.00 cores. Median (range) of three rounds of 2 or 3 s.

| Workload | nginx per CPU-second | Origin ratio | Edge ratio |
|---|---|---|---|
| `large-files` | 0.79 GB (0.64-0.82) | 3.32 (2.91-3.79) | 2.00 (1.99-2.86) |
| `large-files -- --modes sha256` | 0.97 GB (0.70-1.03) | 1.67 (1.65-2.13) | 1.87 (1.60-2.00) |
| `uncached-files` | 1.01 GB (0.93-1.07) | 1.37 (1.23-1.39) | 1.55 (1.35-1.65) |
| `mixed` | 0.82 GB (0.80-0.89) | 1.66 (1.63-1.76) | 1.81 (1.76-1.97) |
| `64k` | 8,830 (8,460-10,090) | 3.25 (3.06-3.45) | 2.73 (2.24-2.95) |
| `4k` | 38,800 (35,100-40,700) | 3.99 (2.56-4.61) | 2.13 (1.60-2.18) |
| `handshakes` | 2,900 (2,710-3,030) | 1.34 (1.14-1.62) | 1.86 (1.64-2.25) |
| `hot-image` (one round of 10 s, 46 requests refused) | 0.88 GB | 3.43 | 2.25 |

nginx does the same work in the first two rows, and its medians differ by 22%. Rounds of 3 s are good for finding a
bottleneck; a figure to publish needs `--rounds 5 -- --duration 10s`.

## The deployed shape

`bench` saturates one worker with a closed loop, which hides every cost that batching removes. `bench-deployed` sends seeded
sessions to three origins and six edges with default settings; [performance.md](../docs/performance.md) defines it.

- **Fixed work.** Every server gets the same plan, and CPU time is read before its first session and after its last, so
  tags that run ahead and a slow tail are both counted.
- **Cold is a multiple of the corpus,** not a duration. Otherwise a faster machine would spread the same fills over more bytes.
- **Capacity** is splitkey's closed-loop rate on the machine that the client shares. nginx's is higher, mostly because its
  clients decrypt GCM, and 80% of that would overload the client against splitkey. At "30%" an origin therefore uses a
  quarter of a core or less, which is the case that a mirror is in most of the time.
- **A mistake that flattered us.** For four minutes the benchmark gave nginx rcgen's default key, which is P-384. Small files
  then showed 1.57x instead of 0.54x. A profile of the peer found it; profile the peer whenever a ratio looks good.
- This build of nginx has no slice module, so its caches fetch whole images, under `proxy_cache_lock`.

## Removing the biases of `bench-deployed`

| Bias | Remedy |
|---|---|
| "Saturated" saturated the client, and each role used about one core | Every server process has one CPU and the client has the rest. Seven in eight long sessions decrypt 16 records at a time. On `packages` the origins then use 2.7 of their 3 CPUs |
| Load was a percentage of splitkey's own rate, so it changed with the build | It is a percentage of nginx's rate |
| Edges with misses were compared with a file server | They are compared with nginx caches, and the phase `hits` compares them with the file server |
| The first server paid for the virtual machine's first use of each page | The order rotates, and the memory is touched first |
| ext4 allocates inodes slowly after many deletions | Used caches are truncated, and deleted only after the last round |
| The HMAC kernel's rate varies twofold with the host's load | It is measured during each phase |

A memory limit would be the direct way to make a corpus ten times the memory, but needs a control group per server. Instead the cold phase of `large-corpus` starts with empty
kernel caches and requests a tenth of the corpus. That leaves out the cost of reclaiming pages, for both servers.

Commit 8e5b3ee, unchanged, went from 1.35x nginx at the origin on saturated `packages` (Zen 5) and 1.72x (Zen 3) to 2.6x (Zen 3). Probably that is because a saturated origin has more downloads of each image
in flight, which share a message schedule. Figures from before and after this change of method cannot be compared.

The upper bound on goodput in `restart-empty` was deleted with the merge of the harnesses; commit 8e5b3ee has it.

## Where the benchmark's own time went

At commit 641a6ea three rounds of four servers took 425 s for `long-tail`, and `large-corpus` never finished within 540 s. Every run published the corpus again, deleted it, dropped the kernel's caches and read the
corpus back. The product was not at fault: it publishes 500,000 files in a fraction of release 0.2.0's time.

- **Deletion was the largest part.** Release 0.2.0 stores that corpus as 1.5 million files. On ext4 mounted with `discard` and without a journal, each deletion waits for the device: 550 a second from one
  thread, and 6,000 from 32. Files are now deleted in parallel, after the ratios are printed.
- **Each binary now publishes once.** A round restarts the nodes without the edges' caches and the origins' saved holders, in 1 to 3 s. So an invocation gives one figure for publishing.

What remains is the phases: 22 s per run for `long-tail`, 50 s for `packages` and 17 s for `large-corpus`, at full scale on Zen 3.

## A second audit of fairness

| Question | Finding | Favours |
|---|---|---|
| Why "unexpected end of file" on `packages`? | The client ignored `Connection: close`, which an origin sends after a large file, and backed off before it reconnected. Fixed | Did favour nginx |
| Is work deferred past a phase? | In the 3 s after one, nodes used only their idle 1 to 2% of a core. CPU time now runs until they are idle anyway | Neither |
| First touch of memory | A guest that returns free 2 MiB blocks to its host pays again: 2.1 to 3.3 s per GB against 0.26, and 35% of a cold origin's samples. Prefaulting now keeps one page of each block, which cannot help huge pages. Published ratios come from a guest that returns nothing; elsewhere set `MIMALLOC_ALLOW_THP=0` | nginx, whose heap does not grow |
| Writeback | The corpus is synced before the first phase. The kernel's writeback of a cache is charged to no server, and was not measured | Probably nginx, with a file per object |
| The caches' upstream | TLS 1.3, 256 idle connections, `proxy_cache_lock` and revalidation. Its workers had no CPUs of their own, and now do | Neither |
| `proxy_cache_lock` | A waiting request polls every 500 ms, which is the caches' cold p99 on `packages` | splitkey, as in a real deployment |
| The origins' default uplink cap | 312 MB/s each, which a cold burst can exceed. nginx has none | nginx |
| Peer fill | Each cache fetches its own copy from the file server, whose CPU time is not counted. Edges pay for both ends of a fill from a peer | nginx |
| The nginx build | conda-forge's has `--with-debug`, with debug logging off. Not measured | splitkey, slightly |

## Daily traffic

Release 0.4.0's page said 1.6 to 2.9 times nginx. An independent test with other traffic measured 0.7 to 1.3. The benchmark had one pinned worker per node and a load
that was a percentage of nginx's capacity, so every worker was busy, and nothing was paid per sleep, per worker or per origin. The same binary under the method below gives 0.6 to 0.8 at light load.

| Before | Now | Why |
|---|---|---|
| One pinned worker | Four unpinned workers on each node, and on nginx | The product's default is one for each core. One nginx with four workers is a stronger peer than three servers would be |
| A percentage of nginx's capacity | Requests per second | A mirror's load does not depend on its machine |
| Every client offers HMAC-SHA256 | 40% offer SHA-1 only, 10% SHA-256 only, 50% both | Of 24 tested client builds with ECDSA suites, 8, 2 and 14 do. They are not weighted by traffic, for which we have no data |
| Images inside `packages`, never aborted | Their own traffic: half of the downloads abort, and 40% are slow | Tags that are never delivered were invisible |
| Warm after a closed loop; "hits" apart | Warm after every file has passed through every edge | The earlier state depended on the machine's speed |
| Any version of a package passed | The version is checked; nginx's indexes must be fresh after 4 s | |

The model is ours, not a trace. Two things in it are compressed to fit a phase of seconds. A slow client that has not finished at the last arrival reads the rest at full speed,
and a publish comes every 5 s. Light load on `packages` and `images` is 500 requests a second, heavy load about 2 GB/s or 10,000 requests, whichever comes first.

A phase at light load has only about 500 sessions of `packages`, or 25 image downloads, so its mix varies with the seed. All servers of a round get the same plan.

### Peers

CPU µs per request at light and medium load, one run each, the servers of a row side by side. All use TLS 1.3, AES-128-GCM, X25519, a P-256 certificate, four workers, no tickets and no log.

| Machine, traffic | nginx 1.26.3, built here | The same with tcmalloc | nginx 1.31.1 `--with-debug` | lighttpd 1.4.79 | H2O 2.2.5 | Traffic Server 9.2.5 |
|---|---|---|---|---|---|---|
| Idle Zen 3, `small-files` | 330, 294 | 316, 293 | 342, 322 | 354, 301 | | |
| Idle Zen 3, `packages` | 612, 655 | 894, 839 | 730, 695 | 666, 599 | | |
| Busy Xeon, `small-files` | 321, 227 | 333, 242 | 349, 274 | 381, 282 | 514, 402 | 591, 443 |
| Busy Xeon, `packages` | 630, 985 | 634, 939 | 626, 917 | 684, 915 | 813, 1,141 | 860, 1,044 |

- The packaged nginx with debugging code, which earlier figures used, needed 4 to 19% more on the idle machine. `scripts/build-nginx` replaces it.
- lighttpd is level with nginx, and stays as a check (`--peer scripts/peers/lighttpd`). It and both nginx builds use OpenSSL 3.6. H2O and Traffic Server were Debian's, on OpenSSL 3.0, which is a handicap; their scripts are in `experiments/peers`.
- **Wrong guess:** glibc's allocator has 15% of nginx's samples on small files, so tcmalloc should help. It did not, and the first baseline, taken with it, overstated the ratios on large files by up to 1.4x.
- nginx 1.26 does not compile against OpenSSL 4.0. The guests have no kernel TLS.

### Distance to the roofline

Every row that commit 780c4d24 misses in [performance.md](../docs/performance.md#against-nginx). The first three columns are CPU µs per request, and "allowed" is nginx's median divided by the target.
The others are percentages of a separate `perf` run at `--scale 0.5`, with symbols grouped by name. The floor is the measured time times the share of cryptography and copies, whose [kernels are near their limits](tagging-cost.md#the-kernels-against-their-roofline);
an edge's includes the other kernel time, taken to be TCP. It is an estimate from two runs, and assumes no wake-up at all.

| Row | Allowed | Measured | Floor | HMAC | Curves | Ciphers, other hashes | Copies | Wake-ups | Other kernel | Other user |
|---|---|---|---|---|---|---|---|---|---|---|
| Origins, `packages`, light | 380 | 407 | 183 | 37 | 4 | 2 | 2 | 16 | 15 | 23 |
| Origins, `images`, light | 608 | 713 | 392 | 51 | 4 | 0 | 0 | 11 | 9 | 21 |
| Origins, `images`, heavy | 446 | 561 | 365 | 59 | 5 | 0 | 1 | 10 | 9 | 15 |
| Origins, `images`, cold | 1082 | 1103 | 496 | 29 | 5 | 7 | 4 | 14 | 16 | 25 |
| Origins, `small-files`, light | 144 | 352 | 70 | 4 | 11 | 3 | 2 | 24 | 23 | 33 |
| Origins, `small-files`, heavy | 110 | 139 | 57 | 7 | 27 | 5 | 2 | 15 | 12 | 31 |
| Origins, `long-tail`, light | 101 | 173 | 54 | 21 | 5 | 2 | 3 | 16 | 15 | 37 |
| Origins, `long-tail`, heavy | 98 | 113 | 45 | 31 | 6 | 1 | 2 | 18 | 13 | 28 |
| Origins, `long-tail`, cold | 190 | 214 | 88 | 21 | 5 | 8 | 7 | 14 | 17 | 28 |
| Edges, `packages`, light | 401 | 406 | 268 | 0 | 0 | 21 | 14 | 22 | 31 | 12 |
| Edges, `packages`, heavy | 378 | 352 | 268 | 0 | 0 | 27 | 20 | 16 | 29 | 7 |
| Edges, `packages`, cold | 595 | 606 | 412 | 0 | 0 | 25 | 19 | 13 | 27 | 16 |
| Edges, `images`, light | 760 | 832 | 591 | 0 | 0 | 26 | 15 | 19 | 30 | 10 |
| Edges, `images`, heavy | 558 | 629 | 447 | 0 | 0 | 27 | 15 | 19 | 29 | 8 |
| Edges, `images`, cold | 1082 | 1724 | 1069 | 0 | 0 | 22 | 14 | 20 | 28 | 16 |
| Edges, `small-files`, light | 180 | 286 | 112 | 0 | 0 | 4 | 1 | 43 | 34 | 18 |
| Edges, `long-tail`, cold | 190 | 306 | 162 | 0 | 0 | 18 | 11 | 19 | 26 | 24 |

Only the floor of cold edges on `images` is about as high as what is allowed. Every other row could meet its target, but only with fewer wake-ups and less user code.
Edges on heavy `packages` miss by the median of the rounds' ratios, which the manual uses, and not by the ratio of these medians.

The earlier [run of commit 1239a0eb](performance-history.md#daily-traffic-at-commit-1239a0eb), by thread; medians in CPU µs per request, at light and at heavy load. "Allowed" is nginx's figure divided by the target.
Each column has its own medians, so the threads need not add up to the origins. The host was busy during `packages`, where nginx needed 21 and 34% more than in the [previous run](performance-history.md#daily-traffic-at-commit-5c3053e8), which had another seed.

| Traffic | nginx | Allowed | All origins | Tag threads | Relay threads | Barrier, consensus and control threads |
|---|---|---|---|---|---|---|
| `packages` | 674, 814 | 337, 407 | 411, 304 | 114, 135 | 201, 141 | 94, 26 |
| `images` | 1,509, 1,508 | 604, 603 | 951, 675 | 642, 518 | 212, 144 | 98, 42 |
| `small-files` | 393, 300 | 157, 120 | 334, 140 | | 272, 124 | 58, 14 |
| `long-tail` | 209, 202 | 105, 101 | 183, 114 | 6, 5 | 129, 94 | 43, 14 |

- **Images** are bound by HMAC, which this CPU runs unshared at 1.6 to 3.6 GB/s (SHA-1) and 1.9 to 3.0 (SHA-256), depending on the host's load. The tag threads alone use 86 to 106% of what is allowed, so 2.5x needs shared schedules or AVX-512.
- **Small files** have a floor of about 30 µs per request in [elliptic curves](request-path.md), measured on another CPU. The same requests cost the relay threads twice as much at light load as at heavy load: that half is wake-ups and cold caches.
- **At light load** the threads that serve no request use 16 to 41% of what is allowed. That includes one publish in each phase of 4 s.
- **Cold edges** are furthest from their target. Their fill and relay threads take 153 and 157 µs on `long-tail`, against nginx's 210 in all, and 1,664 and 1,088 on `images`, against 1,605.
- **Part of the gain on large files is drift between runs.** On heavy `packages` and `images`, 0.4.0's origin ratios also rose from the previous run, by 14 and 7%. Against 0.4.0 in the same run, origins gain 1.38 and 1.20 times there; before, 1.27 and 1.05.
- **At full size** the ratio on `packages` is 0.97x to 1.17x, and the origins are 5.6 times from their limit. The idle fleet takes 15.8 of their 42.8 CPU-seconds ([where the time goes](where-the-time-goes.md#what-stood-in-the-way-of-twice-the-limit-after-the-second-table)).

### The regression of release 0.4.0

`long-tail --scale 0.5 --phases cold-medium`, three rounds on the same guest, µs per request:

| | 0.3.0 | 0.4.0 | 5c3053e8 |
|---|---|---|---|
| Origins | 275 (270-279) | 311 (308-312) | 217 (207-236) |
| Their control threads, which serve fill | 40 | 79 | 31 |
| Edges | 352 | 403 | 340 |
| Their fill threads | 174 | 233 | 181 |
| Session p50; p99, ms | 9.5; 31 (30-32) | 16; 73 (72-75) | 9.7; 120 (63-195) |

The 13 to 14% were all in the two ends of fill, and are gone. The commit that caused them was not bisected. The p99 of cold pipelines is traced in [cold-bursts.md](cold-bursts.md).
With warm caches, three rounds of `long-tail` and `packages` on a busy machine showed no difference between the two releases, within ranges of 20% or more.

### Wrong build profile

A first baseline used release builds without link-time optimization, to save minutes. Those leave calls inside the SIMD kernels, and gave 0.4.0's edges 0.9 to 1.0x on `packages` and `images` at heavy load,
against 1.6x in the real profile and with a stronger nginx. Publish only figures of the real profile.
