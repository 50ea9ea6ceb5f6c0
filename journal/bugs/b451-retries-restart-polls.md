# B451: with three dead origins, edges of a large fleet restarted their polls every 2 s

- **Found by:** reading (a model); not reproduced on real processes. Unreleased.
- **Cause:** a dead origin is a contact, because no forwarder reaches it, and failed contacts after the first three are retried in rotation. So the published list of contacts changed in each round. Each change cancelled a fetch of the block list, which could never finish if it took over 2 s, and cost a read barrier for the plain HTTP servers. It also shifted the rotation of the polls for takedowns.
- **Fix:** a retried origin gets heartbeats and polls for revocations, but joins the published list only when it has answered.
- **Test:** `failed_origins_are_retried_in_turn` in `crates/edge/src/contacts.rs`.
