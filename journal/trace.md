# Where a request's time went

An operator with a slow download could not tell the client's link from the edge, the edge's link, the read barrier, the
origin's disk or a fill. The logs have one duration per response, and the metrics only sums.

## Mechanism

| Option | Verdict |
|---|---|
| The edge adds its own times | It cannot: it can alter no response. A new frame would need every edge upgraded, and would be only a claim |
| Origins store traces under a token, and an administrator fetches them | Reveals nothing, but needs state, expiry and a credential on the slow client's machine |
| `Server-Timing` on request, the client's own clock, and a second download | Chosen. It works with edges of 0.4.0, and with curl |

Any client can ask, and its edge reads the answer. So the field has no address, only the first label of a name, and nothing
from the request. It describes a file's caching only for an admitted `GET`, whose timing shows the same; a `HEAD` would have been a free
way to find cold files. A traced response keeps its connection open, as any client's can by naming itself apt.

An untraced connection has 24 more bytes, one store per barrier, and one test of a null pointer per event and frame.
That was not benchmarked.

The head precedes the body's disk reads, so it cannot report them. A trailer would need chunks, and is tagged before its times are
known. The command therefore sends `OPTIONS` afterwards, whose answer describes the previous body.

## Injected delays

One machine under other load, the dev profile, one run each. Times are in ms.

| Fault | Total | Slowest part | Next |
|---|---|---|---|
| None, 1 byte | 12 | `edge` 8 | `client_link` 3 |
| Client's round trip of 100 ms, through a TUN device | 410 | `client_link` 404 | `edge` 5 |
| Client's link of 2 MB/s, 2 MiB | 1,139 | `transfer` 1,112 | `edge` 19 |
| Edge paused for 400 ms | 379 | `edge` 376 | |
| Sole origin paused for 400 ms | 388 | `origin_queue` 378 | `edge` 7 |
| Both peer origins paused for 400 ms | 389 | `read_barrier` 383 | `edge` 3 |
| One peer origin paused | 10 | `edge` 7 | The other peer completes the barrier |
| Round trips of 200 ms between origins | 209 | `read_barrier` 201 | `client_link` 5 |
| Edge's round trip of 100 ms, 16 MiB, cold | 732 | `edge_origin_link` 307 | `transfer` 200, `cache_fill` 162 |
| The same, warm | 546 | `edge_origin_link` 308 | `transfer` 187, `cache_fill` 0 |
| Origin's reads delayed by 20 ms, 8 MiB, warm edge | 1,382 | `origin_read` 1,293 | `transfer` 78 |
| The same, cold edge | 2,240 | `origin_read` 1,657 | `cache_fill` 514 |

## Wrong guesses

- **The remainder of the head's time was first called `edge`.** A paused origin then showed as 401 ms of `edge`, because a process cannot
  time its own stall. The command now makes a digest-mode handshake at the same moment, which the edge answers alone.
- **`origin_read` first counted the time in which the edge had under 16 KiB left to send.** Edges delay their credits, so a slow disk behind a
  warm edge showed as 306 ms of `origin_read` and 1,057 ms of `cache_fill`. It now counts the waits that a release of tags ends, and not those
  that a credit ends. The transfer's time is taken first, because reading ahead of a slow client delays nobody.

## What remains inexact

- `cache_fill` is a difference of two downloads. On a busy machine, a hit of 16 MiB showed up to 45 ms of it.
- `transfer` includes the growth of the tag window, which takes round trips to the origin: 187 ms above.
- An edge that first tries a stalled origin and then another shows that wait as `origin_queue`, under the second one's name.

## Free space and the age of archives

Edges of other companies cannot be scraped, so they announce their space on a route of its own; a heartbeat has no optional fields. It holds
only numbers, so no text of an edge reaches a terminal. Origins export one count of edges with low space instead of a series per disk.

An archive has two times, because an unchanged publish is recorded too. `status` raises no problem for either: it cannot know a job's
interval, and a frozen archive would warn for ever. The alert ends after 30 days for that reason.
