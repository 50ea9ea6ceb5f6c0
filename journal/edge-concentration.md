# The edge on daily traffic

## Problem

The edge had been tuned with one pinned worker. With four unpinned ones on [daily traffic](benchmark-method.md), it gave 0.8 times plain nginx's bytes per CPU-second on small files
at light load and 1.1 at 5,000 requests a second. Clients were spread evenly, so each event woke a worker with cold caches, and most also a second one for the hand-over.

## Placement

A new client goes to the lowest worker index that is under half busy. A connection never moves, so two things guard against a burst of fast clients on one core:
the other half, and a leaky bucket of the work that new clients are expected to bring, which is the workers' busy time per client so far.

| Option | Verdict |
|---|---|
| A limit on a worker's connections | Idle and distant clients hold thousands of connections that need no CPU time, so it would spread real traffic and concentrate only a benchmark's |
| Utilization alone | It lags by 100 ms, in which a CI fleet has connected |
| Moving connections, or other threads writing for a busy worker | Not built. A connection's frames arrive on its worker's link |
| **Utilization and expected work** | Chosen. After small files alone, about 13 simultaneous downloads can share a worker until they end |
