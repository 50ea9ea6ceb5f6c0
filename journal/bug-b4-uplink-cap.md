# B4: an origin exceeded its uplink cap and its passthrough rate

**Found** by the fleet tester (a model). **Tests:** `tests/regressions/cases/b4.txt`.

## Passthrough above its base rate

- **Cause.** Bodies without budget shared the base rate so as not to time out, and the same rate also refilled the budget.
- **Fix.** They share a quarter of it, which the next refills repay first. The rate fell from 1.1-1.5 to 1.00 MiB/s.
