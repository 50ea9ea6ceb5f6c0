# H803: origins that were short of packets refused requests

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** at 300,000 requests a second, 33,651 got 503 with the reason `tag_work` while origins used 2 of 8 cores. With 16 origins, edges saturated the network of 7 and left 9 nearly idle.
- **Causes:**
  1. Admission counted 1 ms for each queued response, which is right for a load and 1 MB of tags. When all files were replaced, the requests that had waited for the bucket arrived together. 1,536 of them, 15 ms of work, then counted as 1.5 s. So did the input that a congested link delivers at once.
  2. Each worker of each edge rotated over all origins in use. A link then carried under 200 requests a second, so nearly every request had packets of its own in both directions, however long the origin collected input.
  3. An origin's utilization omitted packet work.
- **Fix:**
  1. A queued response counts with 0.1 ms and a nanosecond for each byte, at most 1 ms. A load counts with 1 ms, once for all responses that await it.
  2. From 12 edges for each origin, a worker chooses by weighted rendezvous hashing, so it has one busy link. Smaller fleets rotate as before, because a few workers would not spread evenly.
  3. 100,000 reads and writes of links a second count as full utilization. That only opens the window of equally near origins. It refuses nothing, and sends nothing to a more distant region.
- **Cost:** an origin's death closes all connections of some workers instead of some connections of all. Equal weights give origins unequal loads, by about 25% with 16 workers for each.
- **Tests:** `backlog_counts_each_load_once_and_small_responses_by_their_length` and `workers_of_a_large_fleet_keep_to_one_origin_and_divide_the_window_by_weight`. The third change has no test of its own.

## Measurement

Half of [the request rate's set-up](../../docs/release-day.md#request-rate): 4 origins, 98 edges and 150,000 requests a second, with 20 publishes a second and no faults. Zen 4 guests that lost up to 3 of 8 cores to others; no LTO.
One run each, in the order of rows 1, 3 and 2. Times are of seconds 20 to 25 and 25 to 30; all files are replaced at second 30.

| Build | 503s | p50, ms | p99, ms | Publish p50; p99, s | Relay threads, cores |
|---|---|---|---|---|---|
| Before | 751 | 178, 203 | 1,130, 1,573 | 1.07; 2.1 | 9.4, 9.5 |
| Changes 1 and 3 (new origins) | 0 | 174, 143 | 877, 590 | 1.44; 4.5 | 9.7, 9.3 |
| All three | 0 | 97, 82 | 467, 414 | 0.58; 1.1 | 8.8, 8.7 |

With all three, an origin reads or writes a link 0.5 times for each request. An earlier run of that build had a p99 of 680 and 479 ms.
It then lost two of its four origins, which the other two could not replace: they reached their connection limit, and 2% of the downloads failed, without a 503.

## Options not taken

| Signal of packet work | Why not |
|---|---|
| The machine's CPU time outside the process | Other programs would move clients, and one saturated queue is a sixteenth of a large machine |
| The links' round trips above their minimum | Delayed acknowledgments add 40 ms at light load, and a busy edge would look like a busy origin |
| The tunnel's own CPU time | It is particular to these guests, and 70% busy at half of its capacity, because it batches more under load |

A longer input interval for origins with many busy links would also save packets, but every request would wait for it.

**Mistakes.** Two runs were discarded because their clients started before the publish, on a schedule that an overloaded run had overrun. The first row's clients started early too, and rightly got 404 for its first seconds.
