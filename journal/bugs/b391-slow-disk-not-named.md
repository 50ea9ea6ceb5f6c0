# B391: `status` can miss an origin's slow disk (open)

- **Symptom:** in 2 of 6 runs with 200 ms for each read, `status` did not name the origin within 8 s. No request failed, and p99 stayed low.
- **Likely cause:** the disk's delay counts as utilization, so an edge can leave the origin before a trial, and only a link with connections starts one. The status needs two edges' verdicts. Not traced.
- **Remedy not built:** the origin could put its own probe's delay into its health report. Trials on idle links would cost every edge pings.
- **Test:** `B391` gives only one of two edges clients. That edge has a verdict, the other has none, and `status` does not name the origin for 20 s.
  `experiments/slow-origins/scenario.py slow-disk` shows the race with clients at both.
