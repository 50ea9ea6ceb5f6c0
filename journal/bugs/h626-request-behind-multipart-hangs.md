# H626: a request behind a multipart response waited for a silent origin

- **Found by:** an independent test (a model).
- **Symptom:** with one of three origins paused, over half of the pipelining clients got neither a response nor a close within 20 s. By reading, they waited 5 minutes.
- **Cause:** the edge inferred a response's end from its last range, and the closing boundary reset that flag, so the connection looked like a running download.
- **Fix:** at its tick of 0.5 s, the origin sends `ResponseEnd` with the output length at which the current response ends. On a silent link, the edge keeps a connection only if it lacks bytes below that. With an origin of 0.5.0 it still guesses.
- **Rejected:** a mark at the start and end of every response. That costs each small response two frames, and they would have to be ordered with tags that other threads compute. A length needs no order, and holds through a takeover.
- **Cost:** 20 bytes for each response that takes longer than a tick, and 20 more if its length was unknown.
- **Test:** `scripts/test-regressions H626`.
