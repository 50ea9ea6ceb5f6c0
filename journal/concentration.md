# Concentrating light load on few origins

## Problem

An origin's cost followed time, not traffic: one request took 12 µs on a saturated worker, 131 µs on three lightly loaded origins and 253 µs on eight.
Release 0.2.0 had [concentration](origin-choice.md), and 0.3.0 removed it with its [balancing](balancing.md), so all origins took equal shares.

## Options

| Question | Option | Verdict |
|---|---|---|
| Control law | Each origin integrates its utilization into a share, as in 0.2.0 | Rejected on paper. The integrators form a cascade, so a burst needs several samples for each origin that it reaches |
| | The next origin's weight follows the excess of the previous ones | Rejected on paper. The loop gain is 1 at every load, which is marginal with any delay |
| | Each weight follows the *sum* of the utilizations up to that origin | Chosen. Moving load does not change the sum, so there is no loop. A saturated window grows 2.5-fold per report |
| Order | A rank from the origins | Needs another field and agreement on it |
| | Voters first, then by name | Chosen. A learner asks one more peer for each barrier |
| Workers | A second link from each edge worker, to the origin's first worker | Twice the links, and open connections cannot move. The origin does it itself |
| Wire format | A new frame after a flag in the ping | The first `Status` precedes the first ping |
| | The two reserved bytes of `Load` | Chosen. Release 0.4.0 ignores them and sends zeros, which ask for rotation |

## Wrong guesses

- **One target of 0.4 for tag demand too.** The release-day simulation with reports 5 s old then overshot the admission limit of 0.95. Tag demand has a target of 0.2.
- **A surge margin of 16 connections.** Daily traffic has bursts of 2.4 times its mean, and 25 to 33% of it went to other origins at every load. That cost 15 to 25% more CPU time. The margin is 256,
  and lasting connections leave a hot origin by `DrainConnection` instead.
- A review found three more: the process's CPU time includes bursts of reserve tags, so only its mean counts; budgets for each client prefix are per origin, so any refusal counts as full utilization;
  and tests that send a few requests "to every origin" would silently reach one, so test clusters set `concentrate_load = false` unless they test it.
- **Equal weights within the window.** They balance short connections, but long-lived ones accumulate: the first of *n* origins reaches 0.4 (1 + ln *n*). 150 connections on three origins
  with a limit of 100 gave 94, 40 and 16, unless a drain happened to close some. An origin's share did not help, because the rotation repeats a declined offer. An origin above 0.8 now
  leaves the window while another in it has under half of its utilization, which is also the condition for a drain. A weight proportional to spare utilization was rejected on paper:
  its loop gain exceeds 1 above a utilization of 0.5.

## Result

`scripts/benchmark-deployed`, three origins of four workers, one run each on a busy machine. This change alone, with the surge margin of 16:

| | Origin µs per request | Session p50, ms | p99, ms |
|---|---|---|---|
| Packages, light | 932 to 629 | 5.4 to 5.7 | 75 to 99 |
| Packages, heavy | 427 to 372 | 6.3 to 9.9 | 78 to 87 |
| Small files, light | 674 to 535 | 4.7 to 10.0 | 16 to 29 |
| Small files, heavy (overloaded in both) | 209 to 162 | 47 to 143 | 1,032 to 1,622 |

Latency rose because the one busy origin's input moderation, then 4 ms, engaged at a third of the earlier load.

With the origin's shards, its shorter input interval and the margin of 256, `concentrate_load` off and on in one build, one run each side by side:

| | Origin µs per request | Session p50, ms | p99, ms |
|---|---|---|---|
| Small files, light | 482 to 345 | 6.9 to 5.3 | 31 to 18 |
| Small files, heavy (overloaded in both) | 187 to 124 | 219 to 162 | 6,095 to 2,785 |
| Long tail, light | 264 to 226 | 7.2 to 7.3 | 19 to 20 |
| Long tail, heavy | 123 to 110 | 11.4 to 19.5 | 252 to 332 |

In the last row one origin kept everything, because a thread counted only with the fraction of the threads that were active. One that stays above 90% now counts in full; that was not measured.

Light small files cost 421, 569 and 929 µs per request on 3, 8 and 32 origins (one run; 419, 682 and 1,181 for the previous release on an idle machine). That is 1.35 and 2.2 times, and misses the targets of 1.25 and 2.
The first origin served every request in all three, so what remains is the work of origins without clients.

## Costs

The first origin's death closes all of a quiet site's connections that are not long downloads, and the next origin's memory cache is cold. Connections and downloads never move back to the first origin; they end.
