# X713: one request a minute disables an edge's test downloads

- **Found by:** an independent test (a model).
- **Symptom:** After one request for the longest file with a `Host` of almost 32 KiB, an edge that cut every download at 200 kB stayed in DNS as healthy for the 45 s observed. With a short `Host` it was excluded within seconds. Any client can send that request, and the edge need not recognize the server.
- **Cause:** `create_sample_file` (crates/origin/src/connection/outcomes.rs) bounds the sample's path but not its host, and the greatest host name wins among samples of one length. The DNS server adds two fields, so by reading its request gets 431. Any status but 200 is inconclusive, and no other sample is tried.
- **Fix:** the bound covers the host and the path together.
- **Cost:** none.
- **Test:** `X713`.
