# H301: a burst from idle fills the connection limit

- **Symptom:** at 300,000 requests a second from idle, eight origins held 100,000 connections each and reset 2.4 million handshakes in 17 s, with their relay threads at 2.6 of 8 cores. One run, of commit fe21d6ab.
- **Cause:** the origins' tunnels were saturated, and each waiting client opened another connection ([where the time goes](../where-the-time-goes.md#growth-with-the-request-rate)). Once answered, those stayed open for `http.idle_timeout`, and excluded new clients.
- **Fix:** a nearly full origin closes its [longest-idle connections](../admission.md#idle-connections). It still refuses new ones while the others all wait for a handshake or a response.
- **Rerun:** at commit 57bbffdb, eight origins reached that rate in 4 s, with at most 54,000 connections each and 15 retried requests in 6 million. None came near its limit, so the run does not exercise the fix; it had 198 edges instead of 300, and other machines.
- **Test:** `H301`; `timeout_falls_as_connections_or_memory_run_out` and `flooding_prefix_or_edge_shortens_only_its_own_timeout`.

## Clients that an early close can fail

Idle connections that name apt, wget or Python were never closed early, so they still kept an origin full for 75 s. They now close after 15 s, as in a drain, and only if the origin
is still 87.5% full without the others. A request that crosses such a close fails, which is rarer than the refusal of every new client. Test: `test_idle_apt_connections_fill_limit.py`.
