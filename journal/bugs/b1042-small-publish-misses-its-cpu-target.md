# B1042: a small publish misses its target of CPU time (open)

- **Found by:** the benchmarks of release 0.5.0, at 80 ms on eight origins against a target of 25 ms.
- **Cause and attempts:** [the cost of a publish](../publish-cost.md) has the profile, the changes and what remains.
- **Test:** none. The benchmarks measure it.
