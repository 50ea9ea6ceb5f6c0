# T784: a slow repetition hid the fill in the test of `trace`

- **Found by:** CI, once.
- **Symptom:** `distant_edge_shows_in_its_link_and_its_first_fill` got a `cache_fill` of 0.
- **Cause:** `trace` infers the fill from the difference to a repeated download. On the busy machine that took 268 ms, against 296 ms for the first. Why it was that slow was not traced.
- **Fix:** the test traces another cold file, up to five, while the repetition takes a round trip or more. Its assertions are unchanged.
