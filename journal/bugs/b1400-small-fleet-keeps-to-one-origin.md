# B1400: an edge of a small fleet could keep all its clients on one origin

- **Found by:** a full test run, in which `growing_load_spreads_before_any_origin_is_nearly_full` failed. It was never released.
- **Symptom:** with three origins and one edge, 150 connections were spread as 82, 68 and 0. On a busy machine that happened in 20 of 48 runs.
- **Cause:** workers keep to one origin if there are 12 edges for each origin ([H803](h803-concentration-ignores-packet-rate.md)). The edge compared the counts only when the members changed.
  Its list of origins is empty until it knows the cluster, so a first snapshot of the members that came earlier made any fleet count as large.
- **Wrong guesses:** a slow first barrier that put an origin into a further tier; a low estimate of its capacity; late reports. A log of each choice showed deficits that had no effect.
- **Fix:** the counts are compared when either list changes. The test then passed 60 of 60 runs under the same load.
- **Cost:** none.
- **Test:** `fleet_size_includes_origins_that_follow_the_members`.
