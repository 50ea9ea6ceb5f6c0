# B59: origins send 7.9% of the bytes of pipelined 16 kB files through the proxy (open)

- **Found** by the downloads tester (a model). Release 0.3.0 had 4.7%, and `split` mode has 1.1%. The share exceeds 5% below about 25 kB a file with pipelining, and 17 kB without.
- **Cause.** Since W16's fix, the proxy revalidates each response that arrived before its turn with `HEAD`, whose answer takes about 420 bytes with framing. A manifest's response takes about 830, of which `Digest` and `must-revalidate` added 79 since 0.3.0.
- **Attempt.** 5% of such a file is 800 bytes. A conditional `HEAD`, sent by a script, got 239 bytes instead of 376, which would leave 7.0%. Also removing those 79 bytes would leave 6.5%. Neither was adopted. Dropping the revalidation would bring back stale responses, which are worse.
- **No fix in the proxy alone exists.** Each response needs a message from an origin after its turn has come (W16), and a manifest. One message serves as both only if the request waits for its turn, which ends the overlap of fills, and the manifest's 830 bytes are still 5.2%.
- **What a fix needs.** A protocol change: a binary manifest with fewer fields, or one revalidation for a whole pipeline.
- **Since [H131](h131-proxy-serializes-pipeline.md)'s fix** such a pipeline needs no revalidation, and the share is 5.2%, that of the manifests alone. Dropping `Date` would pass the test at 16 kB, but leave the promise broken from 8 to 15 kB, so it was not done.
- **Test.** `scripts/test-regressions B59`, expected to fail.
