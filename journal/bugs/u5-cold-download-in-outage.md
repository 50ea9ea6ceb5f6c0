# U5: downloads of unfilled content stall in an outage of all origins (open)

**Found by** the fleet tester (a model): 13 to 22% timed out in an outage of 60 s when edges had not filled the image.

**Cause.** The reserve holds tags, and content comes only through read-ahead. With the only origin paused, a client at 1 MB/s stopped at exactly the 16 MiB that its edge
had filled, and continued when the origin did. With the image filled first, it never stalled.

**Not fixed.** No node that the edge can reach has those bytes. They would have to be filled before the outage, as far as the reserve reaches, which is up to 32 times
what the client has read. `publish --prefetch` fills the content first.

**An attempt.** experiments/reserve-fill fills up to the last tag, one segment at a time and at the lowest priority.

| | Without it | With it |
|---|---|---|
| A pause of 40 s | The download stalls | It continues |
| Fill for a cold download that is aborted after 9 MiB (three runs) | 16, 12 and 14 MiB | 120, 120 and 122 MiB |

It was not kept. Any client could make the origins send 13 times what it reads, from an uplink that admission shares among all cold files. That would cause refusals
in normal use, to avoid a wait in an outage of all origins.

A smaller fill does not change that trade. To continue for `T` seconds, a download of age `A` needs `T / A` times what it has read: 6 times for a minute at an age of 10 s.
Filling only as much again as it has read would double an abort's cost, and cover a minute only for downloads that are a minute old. The download loses nothing but the wait.

**Tests.** `U5`, expected to fail.
