# H170: one address that looped on passthrough failed other prefixes' installs

- **Found by:** an independent test, in which 31 of 43 uv installs got 503.
- **Cause, fix and cost:** see [Clients that edges cannot serve](../passthrough-fairness.md#the-budget).
- **Test:** `H170`, which also covers `overflow_redirect` and the shared proxy.

## Still open

Two looping prefixes leave all others 5% of the budget. `test_two_passthrough_loops_exclude_others.py` is an expected failure.
