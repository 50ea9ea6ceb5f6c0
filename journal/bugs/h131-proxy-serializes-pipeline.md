# H131: `proxy` takes a round trip for each pipelined response (partly fixed)

- **Found by:** the consumers tester (a model). It is a cost of W16's fix.
- **Symptom:** at a round trip of 150 ms, apt fetches 200 packages (22 MB) in 31 s through the proxy, against 7.1 s with release 0.3.0 and 3.8 s directly.
- **Cause:** a response that has finished before its turn is revalidated at its turn. The next ones finish meanwhile, so the revalidations do not overlap.
- **Fix:** the proxy uses the site's own window, and revalidates in batches; see [the shared proxy](../shared-proxy.md#pipelines). The same job takes 7.3 s, or 3.3 s with a pipeline depth of 32.
- **Open:** at equal depth, the proxy takes twice as long as a direct download.
- **Test:** `H131`, and its manual case for the open part.
