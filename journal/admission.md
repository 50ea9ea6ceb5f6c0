# Admission control

## Problem

An origin must stay under its uplink cap in every second, keep its goodput at five times its capacity, refuse the excess
within 100 ms, and keep one edge's flood from hurting the others.

## Fairness

A fixed share of 1/N wastes the budget when traffic is uneven, and fair queueing delays what should be refused. Every
budget instead uses a dynamic threshold: an edge may hold 8 times what is unused. One type serves gauges (connections,
memory) and rates (handshakes, passthrough, uplink). In the unit test an edge that asks for 25% of a rate is never refused
beside an unlimited flood. The price is that one edge alone gets 8/9 of a gauge.

Passthrough bodies are charged in full at their start. Charging as they are sent would admit any number of images at once.

## The cap

A token bucket emits its rate plus its burst in a second, so they are 96% and 3% of the cap. The end-to-end test still
saw 5.11 MB in 1.017 s under a cap of 5 MB/s: a 256 KiB fill chunk had collected its tokens in the previous second. Fill
chunks are now cut to 0.3% of the cap.

Refusing every request while fill lags would also refuse files that the edges hold, which saves nothing. Only blobs that
the worker has not served since the last new link are refused.

## Five times the uplink's capacity

`cargo bench --workspace --bench origin -- uplink-overload`: one origin, 4 edges, cached 59 kB packages, open loop, no retries.
Capacity is the whole cap divided by the bytes that a download costs at low load. The machine's load average was 60 to 105.

| Design | Goodput | p99 time to refusal |
|---|---|---|
| One threshold for connections and requests (a separate fleet scenario) | 0 | |
| Connections refused first; requests refused above 80% of the cap (20 Mbit/s; the generator lagged) | 52% | 406 ms |
| Connections refused above 94%; requests only behind a 40 ms queue, and then closed (10 Mbit/s) | 84% | 34 ms |
| Also, an edge offers a link nothing for 10 ms after a refusal (3 runs) | 93%, 89%, 90% | 38, 15, 18 ms |

The wrong guess was that a refusal is cheap. In `split` mode a 503 costs over half the bytes of a served package, and
even a 13-byte `Close` frame in its own TLS record adds up at four refusals per download. The bucket's rate puts the
ceiling at 96%.

## Handshakes

Handshakes queue per link and are served in turn. The queue may hold 10,000 for 3 s, so that a failed edge's clients are
paced and not refused. After that it admits only 256.

This is not proven under overload. The one run of `handshake-overload`, on a machine so loaded that a worker did 1,075
handshakes a second, had 67% goodput, and its probe saw no refusal in 9 s. The likely cause is that the burst allowance is a
count, which was then about 9 s of work. A limit in measured time is the next thing to try.
