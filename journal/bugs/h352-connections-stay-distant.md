# H352: Connections stayed on a distant origin

- **Symptom:** in one run of `bench-publish-rate` on a starved machine, edges closed 83 idle connections, and requests for unchanged paths then had a p99 of 51 s.
- **Cause:** both origins of a region stalled, so its edge found them slow and drained their connections, whose clients reconnected to another region. The verdicts ended within seconds, but only new
  connections follow the ranking. Each of the benchmark's clients sends 31 requests a second in series, which a round trip of 60 ms or more cannot carry, so its backlog grew for the rest of the run.
  A real client only sees the longer round trip. The test reproduces the move and the missing return; the logs of that run were not kept.
- **Fix:** an edge drains a tenth of a link's connections each second while a healthy origin under 40% utilization is at least 30 ms nearer. The pace and that limit keep the returning load from being shed again.
- **Open:** a verdict's penalty is the mean length of a stall, however rare stalls are. So six stalls of 100 ms can move clients to an origin that costs every request 60 ms.
- **Test:** `H352`.

## Still open

The move to a distant origin has no test. A near origin that is slow only under load can also be left and rejoined repeatedly.
