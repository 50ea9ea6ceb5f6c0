# T781: the test of `status` could download before the first sample

- **Found by:** CI, once.
- **Symptom:** `status_and_its_page_show_traffic_and_failures` got an `origin_share` of 703,782 instead of 0.5.
- **Cause:** rates count from an origin's first sample of an edge's counter, up to a second after the edge has connected. All four downloads had ended by then.
- **Fix:** the test waits for that sample. Its assertions are unchanged.
