# H633: refusals of images got package clients reset

- **Found by:** an independent test (a model).
- **Symptom:** while an origin refused several hundred images a second, about half of the clients of a small cached file were reset before their handshake.
- **Cause:** the refusals of many networks added up to their edge's share of the `TagRefusals` budget, which then applied to every prefix.
- **Fix:** a prefix with under two recent refusals keeps its handshakes, whatever remains of the budget. Its refusals are always counted, so one that keeps returning is still excluded.
- **Cost:** only `handshakes_per_second` limits a crowd whose clients each ask once, from networks of their own.
- **Test:** `refusals_of_a_crowd_exclude_only_prefixes_that_return`, and `scripts/test-regressions --manual H633`.
