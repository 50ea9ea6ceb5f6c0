# U5, U10: downloads with short reserves

Both were seen by testers (models) and not explained. Directed runs found no defect.

**U10: a crash cut five 90 MB downloads at exactly 84 MiB.** Groups of five such downloads ran at 0.5 to 8 MB/s until every origin was killed,
3.6 to 6.6 s later. From 4.1 s on, all at 0.8 MB/s or more finished. Slower ones were cut 100 to 130 s ahead, at whole MiB and often at the
same one, because they share sweeps of 1 MiB tasks: five at 61 MiB, and at 0.73 MB/s two at 84 MiB. So the cut fits a full reserve of
2 minutes. The first clients' rates are not known, so this is no proof.

**U5: do needless `imbalance` moves shorten reserves?** 240 downloads at 200 kB/s ran through a rolling restart, with 464 and 477 moves,
147 and 79 of them for imbalance. The shortest reserve was then 117 and 121 s, and 124 s without restarts. The edge keeps its tags in a move. The
13,000 moves of the scale test would waste at most 3.8 GB of tags over all origins, each of which allows 32 GiB. The 9 old downloads of
[release day](../release-day.md) remain unexplained, and a later run had more ([H461](h461-short-reserves-after-an-outage.md)).
