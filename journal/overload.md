# Goodput under overload

## Problem

`fleet-scenario overload` offers five times the requests that the origins' uplink cap supports. In its
first run, goodput fell from 24 MB/s to zero: 29 downloads in 14 s. One threshold refused both
connections and responses, so the uplink was spent on handshakes whose requests then got 503, and
each refused client reconnected.

## Changes

MB/s in the overload phase, one run each on a busy machine, three origins at 1 Mbit/s. Each row adds
to the previous one that was kept.

| Change | One request per connection (normal load: 23) | Ten per connection (normal load: 52-54) |
|---|---|---|
| None | Not run | 0 |
| Refuse connections at a fifth of the excess at which responses are refused | 25 | 22 |
| Also refuse while relay frames are queued (reverted) | 19 | 14 |
| Charge a handshake when it is admitted, not when it is sent | 29 | 23 |

The reverted change oscillated. The likely cause is that an edge whose frames are queued has sent
little, so it looks light and the fairness rule exempts it. Charging at admission also cut the refusal
p99 from 215 to 16 ms with one request per connection.

The rest of the gap was the refusals themselves: about 55 bytes each, 30% of that small budget.
At 6 Mbit/s, where one connection is a smaller part of the burst, goodput was 90% of normal load.
Edges retried every refused connection on a second origin; they now stop for 100 ms after two origins
have refused the same one. With that change, on a quiet machine, goodput is 347-352 MB/s against
344-350 at normal load. The change and the quiet machine were not measured separately, and the
1 Mbit/s case was not repeated.

## Empty caches

After every edge restarts empty, the uplink limits goodput. An oracle that filled the most popular
bytes first at 36 MB/s would average 168 MB/s over the first 19 s (computed from the corpus). The
fleet delivered 147, 173 and 191 MB/s; a few large packages dominate the variation. Ordering fill by
popularity was therefore not built.
