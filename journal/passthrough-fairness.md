# Clients that edges cannot serve

## The budget

One address that looped on passthrough made 31 of 43 uv installs from another prefix fail. The wheel's size was not recorded. With
26 MiB and the default budget, release 0.4.0 failed 29 of 43, and 30 at a sixteenth of the scale.

The share rule suits budgets that return in seconds. This one takes 100 minutes to refill, and sent bytes cannot be taken back. The loop
had 8/9 of it, and its edge may have 16/17, which left the second prefix 321 MiB. So whatever a latecomer is to get must be withheld from the first.

| Option | First, second and third prefix, as parts of the burst | Verdict |
|---|---|---|
| Share factor 8 (0.4.0) | 89%, 5%, 0 | 29 of 43 failed |
| Share factor 1 | 50%, 25%, 12% | Calculated. The loop still halves what the second gets |
| Let a light prefix overdraw, as the heavy one's debt | 89% each, or a falling series | Calculated. The burst would no longer bound what an origin sends |
| At most 4/9 for a prefix | 44%, 44%, 5% | Chosen. None of 43 failed, at either scale |

The cost is that a lone prefix gets 2.7 GiB instead of 5.3, and that a body counts as oversized from 2.25 GiB instead of 4.5. Doubling the default burst would
have hidden both, but would have doubled what an origin can send beyond its 5% (B3). Tests that measure one prefix's share now have twice the burst, and the same share.

Two looping prefixes still leave a third 5%. No rule can serve any number of loops from a fixed amount; the overflow server is for that.

## Overflow

Redirecting only what would get 503 has two faults. A body starts with a small reservation, so many start together and then slow to 1 MiB/s without any being refused.
And redirectable files would drain the budget that the indexes need. So a file is redirected unless it fits beside the unsent bytes of all bodies in progress and
leaves 1/16 of the burst. A client that reads nothing can thereby cause redirects, but no refusals.

With a burst of 16 MiB and no refill, all 24 installs of a 1 MiB wheel succeed. The overflow server sent the whole wheel 36 times, so uv fetches some twice; why was not examined.

Only immutable paths that never had other content qualify, because nothing tells the other server of a publish. Without the setting, a response costs one test of an `Option`.

## Plain HTTP

| Option | Verdict |
|---|---|
| Edges serve the tree on port 80 | They would serve unauthenticated content |
| A key in each edge's configuration | The site does not write the files of edges that other companies run, and a change would restart every edge |
| A field in the heartbeat's reply | Edges of 0.4.0 could not parse it |
| A site setting that edges poll on a new route | Chosen. Only edges with `http_address` poll, one origin every 5 s |

The status is 302, so that removing the setting takes effect. A starting edge leaves port 80's connections in the backlog for up to 3 s until its first poll ends, or each restart would
send some clients to HTTPS. In a run that is not among the tests, a new edge with an origin of 0.4.0, and the reverse, answer 301; a new edge's first answer is the 302, and it keeps that while the origin is down.
