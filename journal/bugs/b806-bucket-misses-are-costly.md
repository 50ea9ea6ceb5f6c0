# B806: a bucket's cache misses cost three times the CPU time (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** traffic of mostly misses takes 3.2 to 3.6 times the CPU time of local blobs. A warm working set of over 32,768 files is unmeasured.
- **Cause:** see [the bucket's cache](../bucket-cache.md).
- **Untried remedy:** profile the path of a miss.
- **Test:** none. `tests/regressions/bucket/benchmark.py` measures it.
