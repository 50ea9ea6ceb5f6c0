# U5: downloads of unfilled content stall in an outage of all origins (open)

**Found by** the fleet tester (a model): 13 to 22% timed out in an outage of 60 s when edges had not filled the image.

**Cause.** The reserve holds tags, and content comes only through read-ahead. With the only origin paused, a client at 1 MB/s stopped at exactly the 16 MiB that its edge
had filled, and continued when the origin did. With the image filled first, it never stalled.

**Not fixed.** No node that the edge can reach has those bytes. They would have to be filled before the outage, as far as the reserve reaches, which is up to 32 times
what the client has read. Aborted downloads would then break the limit on the origins' share, so that was not built. `publish --prefetch` fills the content first.

The 9 old downloads of release day whose tag reserve was short (journal/release-day.md) were not traced.

**Tests.** `cases/u5.txt`, expected to fail.
