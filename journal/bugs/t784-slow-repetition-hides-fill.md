# T784: a slow repetition hid the fill in the test of `trace`

- **Found by:** CI, once.
- **Symptom:** `distant_edge_shows_in_its_link_and_its_first_fill` got a `cache_fill` of 0.
- **Cause:** `trace` infers the fill from the difference to a repeated download. On the busy machine that took 268 ms, against 296 ms for the first.
  In 300 traces at a load average of 100 to 200, 8 repetitions hid the fill and 27 took over 200 ms; none of those examined had filled the file again. With a round trip of 600 ms instead of 200, none of 137 took
  over 150 ms. So a repetition waits for a CPU, not for the link.
- **Fix:** the test traces another cold file, up to five, while the repetition takes a round trip or more. Its assertions are unchanged.
