# H131: `proxy` takes a round trip for each pipelined response (open)

- **Found by:** the consumers tester (a model). It is a cost of W16's fix.
- **Symptom:** at a round trip of 150 ms, apt fetches 200 packages (22 MB) in 31 s through the proxy, against 7.1 s with release 0.3.0 and 3.8 s directly.
- **Cause:** a response that has finished before its turn is revalidated at its turn. The next ones finish meanwhile, so the revalidations do not overlap.
- **Not fixed:** one revalidation for several responses, or 0.3.0's allowance of 2 s, would again deliver a version that was replaced before its turn. Neither was built.
- **Test:** `H131`.
