# B1321: on a slow link, the proxy revalidates each pipelined file twice

- **Found by:** an independent test (a model). No release has the bug.
- **Symptom:** with 32 pipelined requests and a link or reader of 1 to 2 MB/s, origins sent 5.6% of files of 30 kB, and 8.2% of files of 20 kB.
  Release 0.5.0 sends 2.8% at 30 kB. The limit of 17 kB in [B59](b59-proxy-origin-share.md) is therefore about 34 kB there, and 25 kB on a fast link with a round trip of 30 ms.
- **Cause:** since [W608](w608-proxy-starts-replaced-response.md)'s fix, an answer counts for 25 ms. If each response takes longer, `start_batch` (crates/client/src/proxy/freshness.rs) sends two `HEAD` requests for each, and one is never used.
- **Fix:** a batch doubles only if the previous one was used up while its answers were current. Otherwise it has as many revalidations as the previous one served.
  That alone gave 4.9% at 30 kB, because a reader that frees its window in bursts still wastes a third of them. So a revalidation also sends the response's tag, and gets the shorter 304: 4.2 to 4.3%.
- **Cost:** apt took 9.4 to 10.0 s instead of 9.4 to 9.7 s for 200 packages at a round trip of 150 ms, and 2.6 to 2.7 s instead of 2.5 to 2.7 s at 30 ms (depth 10, a development build against an optimized one).
- **Test:** `scripts/test-regressions B1321`.
