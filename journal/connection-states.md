# Connection states

## Problem

A connection's state was the product of `Session` (5 values), `Phase` (7), `Shutdown` (4) and three optional times. Six
`unreachable!` calls guarded the combinations that could not occur, on paths that edges drive, and a panic aborts the origin.
The sans-I/O connection also called `stat` and started threads.

## States

A connection is `Handshaking` or `Established`, as in rustls. Only the second has a record layer, requests and a phase.

- There is no closed state. Every transition returns `Result<_, CloseReason>`, and the engine drops the connection on an
  error. The earlier `Phase::Aborted` could be overwritten by any later transition.
- `Shutdown` is gone. The end of the input belongs to the input. The final alert is queued when the last response ends, and
  `Phase::Closing` is the only state after it.
- A barrier carries the end of the input at the time when it was asked for. The connection does not remember it, so several
  barriers can be in flight and none can answer a request that arrived later.

## Whether the store has a blob

A majority confirms a publish, so an origin may lack a blob, and must not start a response for it. None of these options
was timed.

| Option | Cost |
|---|---|
| An index of all blobs in memory | Over 80 MB for 5 million blobs, a listing at each start, and a deleted file is noticed only by aborting a response |
| The generation up to which replication is complete | The same for a deleted file |
| `stat` on a thread, and then a new barrier | A barrier's round trip for every cold file, and one per file in a pipeline |
| Resolve the request before its barrier, and overlap the `stat` | Every request is resolved twice |
| `stat` on a thread while the request keeps its barrier (chosen) | One thread switch per batch of blobs that the worker has not served |

Keeping the barrier is safe, because it began after the request arrived and only the origin's own disk decides the wait. A
request that waits for its client, which an edge controls, still takes a new one.
