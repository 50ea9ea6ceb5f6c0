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

**Cost:** A connection whose handshake outlasts the notice is closed without a response instead of getting 503.

**Test:** tests/regressions/cases/h1.txt, whose scripts fail on 0.3.0.
