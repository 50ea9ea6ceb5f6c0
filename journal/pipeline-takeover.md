# Takeover of kept-alive and pipelined connections

## Open descriptors
Today's descriptor (now "final") consumes the tagger and ends with close_notify. New: an **open descriptor** is a *copy* of the
unemitted rest of ONE response (one blob, fixed sequence range [a, b), no alert). The home keeps its tagger and its connection.

- **When.** At the 500 ms tick, for the response that the stream is emitting, if it is fully queued, started >= 100 ms ago and is not yet shared.
  Responses tagged within 100 ms (ordinary traffic) cost nothing. At most 2 descriptors a second per connection.
- **Responses queued behind it are never shared.** The client has seen none of their bytes; it repeats them, with a new barrier (P3).
- **End.** The home ends an open descriptor when the edge's credit passes its end (not at emission: the tags may still be in the home's socket),
  or at the edge's Close. Expiry only drops it. Detach, link loss and timeouts leave it to the edge's release or the 10 min idle timeout, as today.

## One plaintext per sequence number
The stream's queue is append-only, and record boundaries are a pure function of it (each part starts a record; 16 KiB grid). So [a, b) has its
plaintext from the moment the response is queued. The home's alerts, 408s, 503s and later responses are appended (>= b); aborts, send timeouts,
read errors and takedowns emit nothing and never rewrite the queue. A holder's SealedTagger has only [a, b): it sends **no close_notify** and
nothing >= b. A paused home that resumes emits the same plaintext for [a, b) and is the only one to use >= b. No fencing, no clock.
A drain may later seal the same response into a final descriptor [a', b+1), a' >= a: same plaintext, and the tagger is consumed as today.
The edge names only (id, record index). The MAC key travels only in Update, between origins. Client-direction keys stay at the home.

## Edge
- Frame `OpenDescriptor{id, record_count}`, in order with the records, only after a Ping with a new flag (0.4.0 edges never get it).
  Layout version 2, which 0.4.0 holders decline (attach is refused; the edge tries the next). Final descriptors stay version 1.
- When the home has supplied record b-1, the edge forgets the download and cancels a pending attach. So at most one is incomplete.
- A move ends the connection, so it happens only if the home's link is closed, the home cannot read the blob, or the link is Silent (1.2 s) and
  under 3 s of tags remain. Not for imbalance, lateness or drains (a draining home seals with close_notify, as today). After the first move it is an ordinary download.
- If a final descriptor replaced an open one and all holders refuse it (home died before sharing it), the edge falls back to the open one.
- If all holders refuse while the link is silent, today's rules for connections without a descriptor apply.
- After record b-1 from a holder, the edge ends the connection at once, on a response boundary.
- **Boundary.** When a connection loses its origin and the queue ends in an incomplete response of which no byte is written, behind other
  responses, the edge discards that response, so the client repeats it instead of seeing a cut.
- **FIN without close_notify.** apt's CircleBuf::Read loops until EAGAIN; if data and GNUTLS_E_PREMATURE_TERMINATION arrive in one loop, Die() fails the
  response although it is complete. A delay cannot fix that (the edge cannot see when apt has emptied its receive buffer). Instead the edge writes
  the first byte of a record header before FIN: GnuTLS returns E_AGAIN for the short read, apt flushes, and sees EOF at the next read. It uses no
  sequence number, and is what any cut inside a record looks like. (To be confirmed with real apt.)
- Unread requests: the existing Lingering phase discards input until the client closes, so no reset. A holder's abort (takedown) of an open
  descriptor flushes the earlier complete responses instead of resetting.

## Known limits
Handshakes in progress, first requests without an answer, responses whose first byte is under about 1 s old, paced bodies, listings, passthrough.
An edge can now evade the "cut" evidence with Detach for any shared response, as it could for files >= 128 MiB; it is logged as handed_over.
A hostile edge makes descriptors more cheaply (withhold credits), bounded by its existing table share and 2/s per connection.

## Amendment (05:30): apt 3 (OpenSSL)
apt 3 leaves a pending error at an EOF without close_notify; if a small complete response is in its buffer then, RunData returns FATAL_ERROR (no retry).
The partial header does not help there. So the origin sends `DelayShutdown` once per apt connection, and for such a connection only, an edge that ends it
without an alert waits until all output is acknowledged and the client has been quiet for 1 s, then writes the one byte and FIN. Others get FIN at once,
so that they see the close before they reuse the connection.
