# X34: Range requests were slow with thousands of redirects to `/`

- **Found by:** the answers tester (a model).
- **Symptom:** With 15,000, one client's pipelines delayed others by 2.5 s.
- **Cause:** W33's fix looked up the requested name below each of them.
- **Fix:** The index keeps only those whose path has had content in the catalog. Past 1,024 of those, every URL is guarded.
- **Cost:** None.
- **Test:** `scripts/test-regressions X34`, which fails without the fix. It limits the origin's CPU time for 800 ranges to 0.25 s. Its former limit of 1 s on
  other clients' latency also measured the machine's load.
