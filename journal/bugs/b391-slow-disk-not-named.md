# B391: `status` can miss an origin's slow disk

- **Symptom:** in 2 of 6 runs with 200 ms for each read, `status` did not name the origin within 8 s. No request failed, and p99 stayed low.
- **Cause:** the status needed two edges' verdicts, and only a link with connections starts a trial. The disk's delay counts as utilization, so an edge can leave the origin before one.
- **Fix:** an origin's storage report has its probe's delay, which the status compares with the other origins' by the edges' rule. Diverted reads would not do: an origin that the edges have left has none.
  Trials on idle links would cost every edge pings.
- **Test:** `B391` gives only one of two edges clients.
