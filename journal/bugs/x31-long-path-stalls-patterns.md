# X31: A long path stalled an origin with many patterns

- **Found by:** the packages tester (a model).
- **Symptom:** With 650 patterns such as `/**/*.iso`, a path of 14 kB held a worker for 1.2 s.
- **Cause:** W26's fix put all patterns into one automaton, whose states such a path enumerates. globset had looked up the extension
  first.
- **Fix:** Each pattern has its own expression, which runs only if the pattern's literal start and end match.
- **Cost:** A request's time is linear in the number of patterns.
- **Test:** `scripts/test-regressions X31`, which fails without the fix. It limits the origin's CPU time for a path to 0.25 s. Its former limit of 1 s on
  other clients' latency also measured the machine's load.
