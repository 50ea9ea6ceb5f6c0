# H280: an origin at its thread limit answered no barrier on a new connection

An origin that restarted while the other two could create no thread never became ready. An independent test found it by reading. No release had it.

## Cause

Without a thread for the responder, the general loop of consensus requests answered the probes. Its reply is that of release 0.4.0, and a later change
had added `Position::acknowledged` only to the responder's. The requester could not decode it, and reconnected without end.

## Fix

`serve_probes` has both loops, and they share `create_reply`.

## Test

`scripts/test-regressions H280`.
