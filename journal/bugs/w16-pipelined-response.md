# W16: a pipelined response was seconds old

- **Found** during development; the relay tester (a model) scripted it. An index behind a package of 1.9 MiB had the version from before a publish.
- **Cause.** A response started, and so chose its version, up to 2 MiB ahead of even a stalled client. The proxy rechecked a response only after 2 s.
- **Fix.** The least window is 512 KiB. The proxy rechecks every response that arrived before its turn.
- **Cost.** An edge sends an early credit for responses from 512 KiB on, and fewer fills of a slow client overlap. Behind an edge of 0.3.0, a pipeline can wait up to 1 s for a credit. Through the proxy, most pipelined responses cost a round trip to an origin. None of this was measured.
- **Test.** `no_response_starts_behind_600_kb_that_a_client_does_not_read`; `proxy_starts_a_pipeline_at_once_and_revalidates_responses_that_waited`, now without its delay. `tests/regressions/http_semantics/test_pipelined_response_is_stale.py` passes, but a slow handshake widens the window, so only its open variant `--short` is a case.

The cost was measured later. [An initial window of 2 MiB](../pipelines.md#the-initial-window) for short responses gained nothing, and was removed.

## Limit

P3 holds from a response's start at the origin, not from its arrival. A response that has started keeps its version, because a sequence number
gets one tag. No window closes the gap: the sockets took 495 kB of the script's client before it read any, and a client can leave them there
for any time, at any server. A window of zero would only add a round trip and a fill to each package (see [pipelines](../pipelines.md)).

No server can recall bytes that a client's socket has taken, so nginx has the same limit.

The proxy now has the same limit, for at most 2 s: rechecking every response caused [H131](h131-proxy-serializes-pipeline.md).
