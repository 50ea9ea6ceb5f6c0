# How an edge notices a failed origin

## Problem

A killed origin resets its links, but a paused or cut-off one is merely silent. New connections must leave it well within 1 s, and an idle fleet must cost next to nothing.

## Options

| Option | Detection | Cost at one origin with 4,000 links (computed) |
|---|---|---|
| TCP keep-alive or `TCP_USER_TIMEOUT` | Never for a paused process, whose kernel still acknowledges | None |
| The edge's 1 s heartbeat | Over 1 s, and not of the worker that owns the link | None |
| A ping every 100 ms | 350 ms | 40,000 wake-ups/s |
| A ping 100 ms after any traffic stops (built first) | 350 ms | Up to 4,000/s during downloads, because each link's credits leave once a second |
| A ping 100 ms after client data, else every 5 s (chosen) | 350 ms | 800/s, plus at most one per request |

Detection on demand means that the first clients after a failure meet the silent origin. They lose only time: the edge keeps a connection's input until an origin answers, and replays it on another link. That is safe because the client has seen no server random and no key exists. The same replay serves a refusal, once only, so that overload at most doubles the Open frames.

Suspicion (250 ms plus two round trips) and closing (10 s) are separate. A false suspicion on a busy machine then only moves new connections, and if every link is suspected the edge still uses one.

## Result

With each of three origins paused in turn, the slowest handshake took 357 to 395 ms in nine trials and none failed (`cargo test --workspace --test relay no_handshake -- --nocapture`). The simulation asserts a bound of 500 ms on its virtual clock.
