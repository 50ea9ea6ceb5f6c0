# B1: every origin pushed a copy of a new small file

**Found by** the fleet tester (a model).

**Symptom.** With 8 origins and simultaneous requests at 30 edges, files of 500 kB left 3.4 to 5.1 times, an origin share of 11 to 17%.

**Cause.** Each origin decides to push before the others' reports arrive.

**Fix.** For each blob that two origins have pushed, the next 100 new blobs are pushed only by their highest-ranked origin in the region. Edges ask that same
origin for the fill, so one origin decides between the push and the fill. The script then measured 1.19 to 1.32 copies and 4.0 to 4.4% in five runs.

| Option | Verdict |
|---|---|
| Always restrict pushes | Not built: one copy exactly, but most rarely requested small files would take a second round trip (journal/push.md) |
| Claim each push at that origin | Not built: a request between origins costs as much CPU time as two cold requests |

**What remains.** The files that reveal the contention still leave up to once per origin. Over time, that is about one more copy in 100 files.

**Cost.** While restricted, a cold small file at another origin is filled instead of pushed, which takes one more round trip.

**The case's margin.** With 30 files it fails at 1.5 copies. Tags and handshakes make 1.11, and the first file can add 0.23. In 65 runs at load averages
of 20 to 400, some with paused edges or origins, it measured 1.14 to 1.34. A failure needs a second file that five origins push before any report arrives.

**Tests.** `B1`; the unit test in `fill/sent/contention.rs`.

## Still open

Starved origins have pushed 2.4 copies of a new small file, against the limit of 1.5. No test shows that reliably.
