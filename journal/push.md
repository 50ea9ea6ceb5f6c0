# Sending a small blob with its tags

## Problem

At commit 8e5b3ee a fill began only when the tags arrived. A cold 60 kB request crossed 2.1 hops and cost the client a second round trip: 50 small packages took
11.5 s cold and 6.0 s warm at 100 ms. Tags and fill usually came from different origins, so a cold file was read from disk 1.6 times. A prototype that sent every
origin's first response with its content raised origin bytes per distinct byte to between 1.13 and 1.8.

## Keeping one copy

| Option | Result |
|---|---|
| Each origin decides alone | The prototype: up to one copy per origin, and one more for the owner |
| Only the blob's origin by hash pushes | Not built: it helps one request in three, or in eight |
| A claim at that origin before each push | Not built: a round trip and an RPC per cold request |
| A Bloom filter or a fixed table of sent blobs | Not built: a filter cannot forget expired blobs, and a table that forgets pushes the same blobs for ever |
| **An exact set, reported to the site's origins every 25 ms** | Chosen. A restarted origin is sent the whole set |

| How the owner gets the blob | Result |
|---|---|
| From an origin | 1.34 copies on the cold long tail |
| The edge announces it, and origins delay fills of it for 1 s | The origin's half was built. Announcements were estimated at 40% of a pushed request's edge CPU time, and are untrusted claims |
| **The origin names the holder** | 1.01 copies |

The `Blob` frame has no hash: the edge names the content by hashing it, so there is nothing to mismatch.

A push is admitted only while the uplink's bucket stays two thirds full, which it never is while fills wait. It is then charged when it is sent, so the cap stays exact.

## Loading

The content is read in the lookup that already asked whether the store has the blob, and goes into the taggers' cache. With one lookup per request, the origin
was no cheaper than before on evicted files (0.42x nginx against 0.47x, shared machine): wake-ups were a quarter of its time. One lookup now covers a whole pipeline. The next
measurement, 0.91x, was on another machine, so that change's own gain is unknown.

The first version asked each pipelined response for its length, which panicked for a listing. The fault suite found it; the length of a listing is now defined at all times.

## Slow start

A link that has carried only tags has no bandwidth estimate, and BBR paces by it. So the origin pads a new wide-area link, doubling with each ping. Cold time over warm time for 50 small
packages on a new link, emulated on a busy machine:

| Largest padding frame | 100 ms | 20 ms |
|---|---|---|
| None | 1.40 | 1.30 |
| 64 KiB | 1.20 | 1.27 |
| 128 KiB | 1.16 | 1.24 |
| **256 KiB** | 1.05 | 1.20 |
| 512 KiB | | 1.15 |
| 1 MiB | | 1.29 |
| 256 KiB, after an apt job | | 1.04 |
| 256 KiB, with Reno, which does not pace | | 1.01 |

At 20 ms the link left BBR's start-up with an estimate of 54 Mbit/s, probably because all connections pad at once. Separate machines gave 1.07 and 1.13.

## Costs

- Cold apt at 100 ms took 8.07 s (7.61-10.4) against 7.05 s (6.94-7.59). The cause was not isolated: the edge's fill was rewritten too, and pushes delay the tags behind them on their link.

## Saving the set

The set was first only in memory. When `bench-fleet overload` restarted all origins after a warm-up through random edges, 7.9 of 10 MB left again, through an uplink that the scenario saturates,
and goodput fell from 348 to 155 MB/s until they had.

| Option | Result |
|---|---|
| Warm every edge in the scenario | It hid the cost, and was undone |
| After a start, push only what is published later | Not built: a pushed blob is at its holder and not at its owner, so it would still leave again, as a fill |
| Edges report what they hold | Not built: untrusted claims, and millions of them |
| Write the set at shutdown, or once a minute | Not built: a kill loses the newest and hottest entries |
| **Append each report to a file, and rewrite it at each start and when it has doubled** | Chosen. Each origin appends only its own additions, since the origins exchange their sets after a start |

With the original warm-up, goodput under overload is 355 MB/s again. A kill still loses the additions of the last report interval. That scenario kills the origins right after a warm-up
of some tens of milliseconds, and in four runs 4.2, 0, 0 and 0.2 MB left again. The first of them had 319 of 350 MB/s before the overload.

## The cost of reports and lookups

A profile of three origins on `large-corpus` at 500,000 files (0.76x nginx, shared Zen 5) had 21% in the control threads, nearly all of it the HTTP/2 of 240 reports a second, and 9% in the
threads that waited for disk reads. Each report cost about 0.8 ms, on threads that had just woken. The read itself, one exit to the host, was 3%, the catalog's lookup 5%, and verification 1%.

| Option | Result |
|---|---|
| **Retry a read at the worker's next input interval.** `RWF_NOWAIT` has already started it | 0.0338 (0.0296-0.0397) GB per origin CPU-second against 0.0269 (0.0252-0.0290). Session p99 66 ms (65-203) against 55 (46-75). A lone client still gets a thread at once |
| **A report interval of 25 to 400 ms that follows the share of duplicates** | With the row above, 0.0335 (0.0274-0.0341) against 0.0298 (0.0267-0.0414). Fill rose from 1.00 to 1.01 copies. A fill, or a duplicate, ends the wait |
| A fixed longer interval | Not built: clients that follow each other within it would get a copy from each origin |
| One streaming request per peer | Not built: it would save the replies but not the wake-ups |
| io_uring, for one exit per pipeline | Not built: at most 3% |

Those are three alternating runs at `--scale 0.25`, in which the first run of either build was the best by a third. With both changes, one round at full scale on an idle Zen 3 gave 1.31x nginx,
and 0.97x on the cold long tail.

## On an idle machine

One round of `bench-deployed --dedicated --duration 3s` on 32 Zen 3 CPUs, with packs and pushes but before edges filled from holders. Origins to nginx:

| | With pushes | Commit 8e5b3ee |
|---|---|---|
| `packages --scale 0.5`, saturated; cold | 2.67x; 1.14x | 2.61x; 1.30x |
| `small-files` | 2.02x | 1.97x |
| `long-tail`, warm; cold | 1.40x; 0.68x | 0.99x; 0.73x |
| `large-corpus --scale 0.4` | 0.91x | Not run |

## Pushes delayed the fills of large files

Cold apt at 100 ms sends 21 MB of pushes over the relay link. A push is queued when its response starts and tags only when they are ready, so all pushes of a batch of requests
preceded the first tags of a large file, with which its fill began. The link was also still in slow start: padding advanced with each ping, and an idle link is pinged every 5 s.

`scripts/benchmark-wide-area emulate --layout eu --jobs apt`, each row on its own machine of 4 cores, development builds except the first:

| Build | Cold apt, s | Median |
|---|---|---|
| Release 0.2.0 | 6.48, 6.93, 6.42, 7.34, 7.70 | 6.93 |
| With pushes | 7.07, 7.37, 6.85, 6.87, 7.42 | 7.07 |
| Pushes switched off | 7.03, 6.82, 7.54, 6.72, 6.98 | 6.98 |
| A `FillHint` frame when the response starts, in order | 6.89, 7.01, 7.78, 8.09, 7.21 | 7.21 |
| The hint overtakes unsent frames | 6.89, 6.46, 6.42, 6.59, 6.73 | 6.59 |
| No hint, and one bulk connection per gateway instead of two | 6.64, 6.69, 6.33, 6.85 | 6.67 |
| Both | 6.40, 6.16, 6.81, 6.24, 6.18 | 6.24 |
| Both, with `fill.concurrency = 4` | 7.24, 6.55, 6.33, 6.19 | 6.44 |
| Both, with fill as frames, and only the nearest links padded | 6.66, 6.72, 6.38, 6.02 | 6.52 |
| **The same, padded at once** | 5.83, 6.21, 6.17, 5.85 | 6.01 |

- Emulation reproduces little of the second that separate machines had shown in three runs. Runs of one build differ by that much, with the losses of a burst of read-ahead.
- The read-ahead rewrite was not the cause: without pushes the time equals release 0.2.0's.
- `ss -ti` showed the second connections still in slow start at the end of the job. Their number now counts that a download is spread over the region's edges too.
- Padding every link had cost 0.5 MB for each worker, edge and distant origin, spread over the first half minute, on the paths that pushes use. With it gone, cold small files take 1.05 and 1.07 times the warm time, at 100 and 20 ms.
- What remains over the warm 3.9 s is one round trip for each batch with a large file, slow start, and about 0.5 s in which a 2 MB file shares its connection with the read-ahead of the 38 MB behind it.
  Serving a connection's requests in order would remove that, but would make one client's first chunk wait for another's read-ahead. It was not built.
- Two further series were discarded because their machines were slow: warm times were up to twice the others'.
