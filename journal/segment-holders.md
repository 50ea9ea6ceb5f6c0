# Origins name the holder of every segment

## Problem

At commit 641a6ea a file over 1 MiB was owned among the gateways of all sites, so that it left the origins once. Two thirds of its segments came from another
continent, and each such file stalled apt's pipeline of ten. Filling every size from the nearest site took cold apt to 4.2-4.5 s (nginx 5.8-6.5), and the modelled origin fill to 11.8%.

Separately, edges that lacked CPU took up to 1.47 copies: peers bypassed a slow owner, and both then asked the origins.

## Design

Both have one cause: only the hash decided who may ask an origin. Now the origins remember the last receiver of each segment, tell each other, and name it to the next edge that asks.
This extends the set that pushes already used, and replaces `fill.nearest_site_limit`, the rule for a file's first sixteenth, and ownership among all gateways.

`experiments/fill-placement`, with reports that take 300 ms. The wait is the mean that fill adds to a package over 1 MB:

| Owner | Cold: wait, ms | Origin fill | Between regions, GB | Warm: wait, ms | Origin fill |
|---|---|---|---|---|---|
| Nearest site up to 1 MiB | 41.2 | 4.24% | 965 | 22.3 | 0.50% |
| Up to 4 MiB | 24.1 | 4.94% | 957 | 13.0 | 0.68% |
| Every size | 13.6 | 11.79% | 874 | 7.3 | 2.41% |
| **Every size, with holders** | 24.5 | 4.25% | 1,083 | 10.2 | 0.50% |

fill-placement.md had dismissed this design because it "helps only the first site that asks". That was wrong: each other site pays the crossing once, where before each of 22 regions paid it.

| Option | Verdict |
|---|---|
| The nearest site while its share budget has room | Not built. Edges must agree on the owner, and a budget differs by origin and by the second |
| One home site per blob, named with the tags | Not built. It saves the detour through the near gateway and most entries, but the name must be passed along every hop, and it does nothing for bypassed owners |
| Any edge may be a holder across regions | Only beyond 256 MiB. Otherwise a distant edge could make itself everyone's source, over new connections |

## Cost

Seconds for cold apt, in `scripts/benchmark-wide-area emulate --layout spread`, development builds, each row on its own machine of 4 cores:

| Build | No edge has the files (`apt`) | Only eu has them (`apt-remote`) | The same, on used connections |
|---|---|---|---|
| Before | 6.20, 5.25 | 5.56, 5.67, 5.35 | 4.55, 4.51 |
| With holders | 4.09, 4.00 | 7.25, 6.92, 6.77 | 6.38, 6.82 |
| nginx edge | 5.84, 6.42 | | 5.67, 5.78 |

The first client near the second site is slower: all its large files cross an ocean, instead of two thirds, and over two connections in a row.
Sites that ask at the same moment, as in a prefetch, take a copy each. Each origin keeps 16 bytes, plus the hash table's slack, per segment that has left.

On separate machines, `apt-remote` takes 5.59 s against release 0.2.0's 4.81 s.

## Edges that lack CPU

`experiments/fill-scheduler/starve-edges`, on otherwise idle machines of 4 cores. Copies that left the origins; one segment is 0.03:

| Build | A third starved | Half | All |
|---|---|---|---|
| Before | 1.12, 1.06, 1.01, 1.04, 1.04 | 1.02, 1.15 | 1.03 |
| With holders | 1.07, 1.04, 1.10, 1.03, 1.04 | 1.08, 1.05 | 1.01 |
| **And with fill as frames** | 1.04, 1.05, 1.07 | 1.03, 1.08 | 1.09, with 2 hedges |
| The same without the 20 s wait of a starved edge | 1.02, 1.04, 1.02 | 1.06, 1.11 | 1.12, with 199 hedges |
| The same, waiting once more for a holder that is already awaited | 1.00, 1.01, 1.01 | 1.04, 1.12 | 1.03 |

With six busy loops instead of two:

| Build | A third | Half |
|---|---|---|
| Before | 1.28 | 1.68 |
| With holders | 1.46 | 1.51 |
| **And with fill as frames** | 1.24 | 1.11 |
| The same, waiting once more | 1.06 | 1.09 |

- The 1.47 did not recur on idle machines, and these runs show no clear gain from holders alone. Most failures in the second table were HTTP/2 keep-alives, which frames count in the requester's own timer ticks.
- Holders remove the case in which the slow owner asks second. In `owners_that_were_bypassed_for_lack_of_cpu_take_no_second_copy`, 641a6ea takes 1.84 copies.
- In the traces, every remaining copy is the other case: the slow owner asked first, and delivered nothing for 1 to 12 s or failed a handshake. Waiting once more removes most of these,
  but doubles the time to bypass a paused or withholding holder, so it was rejected. To repeat it, delete the `Redirected` arm in `Hedging::poll_fetch` at commit 20e0b57.
- The 20 s wait stays, because without it starved edges hedge a hundred times as often.

## At 300 edges

`scripts/scale run cold-tail` at commit 20e0b57 without LTO, on 42 machines of 4 cores without AVX-512. Most machines ran ten edges, their clients and a network tunnel. 14 of the 30 regions were nearest to one site.

| Run | Packages under 1 MB: p50, p99, p99.9, ms | Over 1.5 s | Of those, on saturated machines | Longest image stall | Fill received from origins |
|---|---|---|---|---|---|
| First | 87; 2,224; 5,429 | 209 | 189, on four | 8.9 s | 5.45 GB |
| With the edges' memory touched beforehand | 70; 1,016; 4,288 | 70 | 64, on two of those | 8.8 s | 5.45 GB |
| Without those two machines | 62; 568; 2,620 | 28 | 20, on another | 5.6 s | 5.43 GB |

The fear was that the busiest site's gateways would saturate. They stayed under 3.2 cores, and no package at any gateway took 1.2 s. The tail belonged to single machines at 3.9 of 4 cores, one with 58% steal time.
Four of the last run's other eight slow packages can be retries after a 503 from saturated origins. Simultaneous requests from four sites cost little: with pushes, 5.7 GB left the origins for a corpus of 5.5 GB.

So the runs in docs/wide-area.md have 8 cores per origin and region, and differ in machines and layout from the run in fill-scheduler.md that gave 0.77 s. The guess that more cores would remove the tail was wrong.
One machine used 1.2 to 2.2 cores in the first run and 5.5 to 7.4 in the next two. Between those it used 0.7 cores with no edge running, against 0.0 earlier, which points to its host.
The monitor counts steal time as use and does not record it apart, so that is not proven (it does now).
That machine's network interface had dropped 564 packets after the second run and 4,090 after the third, where the other busy ones dropped at most 2. Why images stalled for up to 5 s even in the first run was not traced. Its stalls over 2 s all began in its first 10 s.
