# Tags that are never delivered

## Problem

An independent test with many slow and aborted image downloads tagged 2.6 bytes for each delivered one. A download earns 32 bytes of
[outage reserve](outages.md) for each byte that it drains (20 with HMAC-SHA256), from an age of 2.75 s. So a client that reads 10 MB and gives up
has 200 MB tagged. The budget for reserves counts the tags' bytes, and allows 7 GB of such content a second.

The outage tests need two minutes of reserve at an age of 5 s, so no fixed rule can pass them and waste little.

## Options

| Option | Result |
|---|---|
| A smaller factor, or a later start | Not built: it fails those tests, and costs a release day, where few abort, its protection |
| No reserve for downloads with a descriptor | Not built: the reserve is for an edge that reaches no origin |
| Count outstanding reserves against a share of the delivered bytes | Not built: a reserve that is used is no waste, and arrivals would need 7 minutes for theirs |
| A token bucket that real waste drains | Not built: an abort comes long after its tags, so the bucket would be full when everybody builds a reserve, and empty too late |
| Factor = budget / bytes drained by aborted downloads | Not built: it ignores that a file ends. By calculation it gives the daily benchmark a factor of 2.6, where 20 is nearly within the budget |
| **Each abort records what every factor from 32 to 1/4 would have wasted** | Chosen: the largest factor whose sum over about 5 minutes is within 15% of the drained bytes plus 512 MiB |

The sums do not depend on the factor in use, so nothing oscillates. Below 1, the factor also limits the ordinary lookahead, which is the waste of fast clients.

One sum for the origin would let one client shorten everybody's reserve. So prefixes are hashed into 256 groups, and a group's aborts take at most a quarter of
the others' budget. Until [X612](bugs/x612-aborts-shorten-every-reserve.md) was fixed, four prefixes together could still do it, and an edge still can, with false prefixes in all groups: young downloads then have the protection that they have on a saturated origin.
The manual first said that four could not. They use the whole budget, so any other abort exceeds it: after ten aborts from each of four prefixes and one from a fifth,
a download of 1 MB/s had a reserve of 7 and 10 MB at an age of 8 s, against 121 before that abort. With one aborting prefix it had 121 and 128 MB; with three, 14 and 125, of which the first is unexplained (the machine was overloaded).

## Measurements

Bytes tagged per delivered byte, one run each. These are counts, so the machine's load hardly matters.

| Traffic | Before | After |
|---|---|---|
| `experiments/tag-waste/measure.py`: two thirds abort after 3 to 12 s. The origin's first 30 s | 2.74 | 1.66 |
| The next 30 s | 2.30 | **1.21** |
| `benchmark-deployed images --scale 4 --origins 1`, three phases of 12 s | 1.23, 1.19, 1.25 | 1.17, 1.18, 1.17 |

The first figure stays high because nothing is known until the first downloads abort, and by then 12 s of arrivals have their reserves.
Downloads that are still running when a measurement ends count as waste too, which no policy that keeps the reserve can avoid.

## Cost

With a factor of `f`, the reserve of two minutes is complete after `120 / f` seconds: 4 s at 32, and 8 minutes at 1/4. A young download on a site with many aborts
is therefore more likely to stall when all origins are cut off. One with a descriptor still moves when only its own origin fails.
`tagging.max_waste_percent` chooses the trade-off.
