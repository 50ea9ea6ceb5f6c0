# H1324: apt-cacher-ng gets 412 at a URL that has become a redirect

- **Found by:** an independent test (a model).
- **Symptom:** after an archive had moved by `redirect`, every second request for `InRelease` through apt-cacher-ng 3.7.4 got 412. In front of nginx, all succeeded.
  httpx 0.29 has the same order, and gets 412 for a range with a current `If-Range` or `If-Match`. Through `splitkey proxy` it got 206 until W710's fix.
- **Cause:** apt-cacher-ng revalidates an index with a range of the last byte and `If-Range`. Its fields have wget's order, so it gets `LOSES_OFFSET_AT_REDIRECT`,
  and `refuse_wget_retry` (crates/http/src/selection/redirect.rs) accepts no validator but `?version=`.
- **Fix:** the order of fields stands for wget only if `Range` precedes `Accept` and `If-Range` does not. httpx puts `Range` last, and apt-cacher-ng puts `If-Range` early.
  Serving every request with `If-Range` would be wrong: `wget --header` can send one, and its retry still loses the offset.
- **Cost:** one more field name to classify.
- **Test:** `H1324`, which sends that program's fields; `only_a_range_in_the_position_of_wget_loses_its_offset`.
