# H300: a restart of 32 origins is slow if their machines handle few packets (open)

- **Symptom:** with 1,000 edges and four origins on each tunnelled guest, half of the edge machines served 37 s after a restart of all origins, and not all after 64 s. The script killed one region at second 30.
- **Cause:** recovery needs an answer from every origin, over the same saturated path as the edges' handshakes. Timeouts there make edges open more links and contacts ([fleet size](../fleet-size.md#the-storm-of-h244)).
- **Test:** `H300` (manual), with 12 origins, 60 edges and one queue for each four origins. The idle fleet needs 1,100 packets a second of each queue, and an unlimited restart 20,000 packets.

| Packets a second for each queue (one run each) | Unlimited | 6,000 | 3,000 |
|---|---|---|---|
| All edges serve after, s | 1 | 7 | 76 |
| Those 20,000 packets would take, s | | 3 | 7 |

**It still shows** at commit 26237184, with no region killed: half of the edge machines served 52 s after the restart and all after 55 s, and the first start took 64 s. The origins' machines lost 2.1 of 8 cores to other guests. Every edge that was sampled had links to all 32 origins.

**One cause of the surplus links.** With a machine for each origin, idle edges went from 7 to 17 links in 20 s, and to 32 under light load. `Candidate::get_latency` adds the barrier latency that an origin announces on its link, and 0 for an origin that has never had one.
So each origin whose distance a probe has just measured ranks before the linked ones, if their barriers take over about 12 ms; here they took 3 to 91 ms. The edge links to it, learns its barrier latency, and goes on to the next. Each such link may ask for padding: origins sent 2.9 GB of control traffic in a minute.
An origin without a report now counts with the median barrier latency of the usable ones. The least would still rank it before most of them. A unit test of the assignment shows at most 10 links of 32.

**That does not fix the restart.** With it and the [paced probes](../idle-links.md), the case took 88 s (one run, at a load average of 200 to 300), and each queue dropped 2,000 packets a second. While no origin accepts clients, an edge tries another one
every 0.5 s and keeps each link for a minute, so by reading it still links to all 12. Untried: one budget for all of an edge's new connections, and no replacement of a silent link without clients.
