# H633: refusals of images get package clients reset (open)

- **Found by:** an independent test (a model).
- **Symptom:** while an origin refused several hundred images a second, about half of the clients of a small cached file were reset before their handshake.
- **Cause:** the refusals of many networks add up to their edge's share of the `TagRefusals` budget, which then applies to every prefix, as in H630.
- **Untried remedy:** that of H630.
- **Test:** `scripts/test-regressions --manual H633`, an expected failure that depends on scheduling.
