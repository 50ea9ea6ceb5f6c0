# B714: with `--edge`, `get` takes a redirect to another server for tampering

- **Found by:** an independent test (a model).
- **Symptom:** At a redirect to another HTTPS server, `get --edge` exited with 3 and named the site's edge as the cause. Without the option it downloads the file.
- **Cause:** `Client::resolve_addresses` (crates/client/src/client.rs) uses the configured edges for every host, so the other server's name meets the site's certificate. By reading, a proxy with `edges` and sites on different fleets has the same fault.
- **Fix:** the configured edges apply only to the host of the URL that was given, like curl's `--resolve`.
- **Cost:** a redirect to another name of the same site now uses DNS. A proxy's `edges` apply to all its sites, as documented.
- **Test:** `scripts/test-regressions B714`.
