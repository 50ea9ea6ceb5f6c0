# H170: one address that looped on passthrough failed other prefixes' installs

- **Found by:** an independent test, in which 31 of 43 uv installs got 503.
- **Cause, fix and cost:** see [Clients that edges cannot serve](../passthrough-fairness.md#the-budget).
- **Test:** `H170`, which also covers `overflow_redirect` and the shared proxy.

## Still open

Two looping prefixes leave all others 5% of the budget. `test_two_passthrough_loops_exclude_others.py` is an expected failure.

A limit of 1/3 for each prefix, instead of 4/9, passed that case and was not kept. It takes a quarter from every lone prefix, so that the case of overflow got a redirect for a
file that fits today, and a third loop would leave as little as two do now. The first two prefixes are promised equal amounts, so a sixth for the third needs at most 0.38 each.
Since [H630](h630-two-prefixes-exclude-all-others.md), the third at least leaves something for a fourth.
