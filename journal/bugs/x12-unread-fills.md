# X12: unread fills exceeded `connection_memory`, and a fill request had no timeout

**Found by** reading; the scale tester (a model) reproduced both.

**Symptom.** 672 unread fill connections of 12 edges held 692 MiB with a limit of 163. A queued request got neither data nor 408.

**Cause.** A transfer's permit was released when its last frame was queued, so each connection could hold several responses. Nothing timed the handler.

**Fix.** The permits belong to the pieces, which the connection keeps until the socket has taken them. That leaves 12 transfers per edge, and all but
the first of each size class are charged to `connection_memory`, or refused with 503. The head and each piece have the route's timeout.

**Wrong guess.** Keeping the handler's stream until the write, as the HTTP/2 form did, would leave a cancelled response suspended in the uplink's queue.

**Cost.** The two uncharged transfers, which let admitted downloads finish when memory is used up, can hold about 2.5 MiB per edge.

**Tests.** `X12`; `response_without_a_head_or_without_progress_gets_408` in `crates/link/tests/fill.rs`.
