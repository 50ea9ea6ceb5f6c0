# B1321: on a slow link, the proxy revalidates each pipelined file twice (open)

- **Found by:** an independent test (a model). No release has the bug.
- **Symptom:** with 32 pipelined requests and a link or reader of 1 to 2 MB/s, origins sent 5.6% of files of 30 kB, and 8.2% of files of 20 kB.
  Release 0.5.0 sends 2.8% at 30 kB. The limit of 17 kB in [B59](b59-proxy-origin-share.md) is therefore about 34 kB there, and 25 kB on a fast link with a round trip of 30 ms.
- **Cause:** since [W608](w608-proxy-starts-replaced-response.md)'s fix, an answer counts for 25 ms. If each response takes longer, `start_batch` (crates/client/src/proxy/freshness.rs) sends two `HEAD` requests for each, and one is never used.
- **Test:** `B1321`, an expected failure.
