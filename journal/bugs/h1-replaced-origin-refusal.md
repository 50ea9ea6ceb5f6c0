# H1: a replaced origin process answered 503

**Found by:** the relay, history and mirrors testers (models).

**Symptom:** A rolling `splitkey restart` of three healthy origins failed wget and pacman with 503 `no_quorum`.

**Cause:** The old process leaves the quorum 2 s after its notice, but kept each connection that was still making progress. Its
next request failed its barrier.

**Fix:** At the end of the notice, every worker refuses new connections and queues
close_notify behind the responses that have started. A barrier that fails after the notice began leaves its requests unanswered. Clients
see the close with the last response, and send the next request to another process. H14 had to be fixed with it, because the edge
reset pipelining clients at such a close.

**Rejected or left:** Closing only when a barrier fails would make each client send a request first, which `wget --tries=1` does
not repeat. A request can still cross the close, as at any server's idle timeout.

**A second fix.** The downloads tester (a model) showed that the close failed 21 of 120 new connections at a round trip of 1.5 s, and
wget's reused ones at 600 ms. No client repeats a first request, and `wget --tries=1` repeats none. Before it gives up its listeners, an
origin now sends new connections elsewhere and waits for such requests. It closes wget's connection unasked only behind a response that
has a second left to run. Drains of any node use the same rule.

Redirecting wget to the same URL needs no barrier, but by reading, `wget -r` then skips a listing's links and exits with 0.

**Cost:** A restart takes 0.5 to 15 s longer, and an idle connection without a request delays a drain by up to 15 s. An edge that reaches
no other origin is not ready meanwhile. A request that needs more than
the 15 s can still cross the close.

**A third fix.** A sole origin cannot wait, since it keeps getting connections: 26 of 120 slow clients failed. Its replaced process now keeps
the connections that still expect such a request. For each barrier it sends the ID of its last log entry to the successor, which runs a barrier and
confirms that no command has been applied since. It reports new pins every 100 ms. Edges keep using the old link until the new one has its
`Status`; that gap had reset 3 of the 26.

Holding new connections at the edge during a wait was rejected: one idle connection would stall every client until its timeout.

After any catalog command since the handover, such as a publish or the format change of an upgrade, the request gets 503. To serve it,
the replaced process would have to follow the log, perhaps in a format that it does not know. A replaced process of 0.3.0 closes as before.

**Test:** `scripts/test-regressions H1`, whose scripts failed before their fix. In `test_rolling_restart_loses_no_download.py`, 2 of 334 runs of
stock clients failed before the second, and none of 1,493 after it.
