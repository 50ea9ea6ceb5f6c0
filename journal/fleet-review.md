# Review of task queues, large fleets and the drain of slow edges

A model that did not write these mechanisms read them and ran them on real processes. It found no wrong byte and no cut response. It found
[H450](bugs/h450-renewal-blocks-control-requests.md) and [B451](bugs/b451-retries-restart-polls.md).

## What was run

The times are from single runs of a development build, on a machine with a load of about 100.

| Test | Result |
|---|---|
| 7 origins and 34 edges; three origins pause | Each other origin kept all edges up. A block reached all edges in 0.1 s, and a takedown left all disks in 2.2 s. The resumed origins saw the edges after 1.2 s |
| 12 origins; a firewall leaves an edge only one, twice with dropped and twice with rejected packets | The edge served after at most 0.6 s, and was up at that origin when first checked, after 7 s. It may have had a link to that origin already |
| An edge claims a slow disk, under two apt clients without retries and a slow download (`test_slow_edge_is_drained.py`), five runs | Only that edge's connections ended, and no client failed |
| The existing cases of hung and failing cache disks, paused holders, request floods, slow fills and corrupt checksums | All pass with fills on one thread |

## What was only read

- **Blocking calls in a task queue.** The other handlers of edges' requests use memory or the blocking pool. An edge reads its disks in the queue only with `RWF_NOWAIT` and `RESOLVE_CACHED`. Nothing enforces this for a new handler.
- **Lost wake-ups.** The runner checks the queue and stores its waker under one lock, after it has cleared the event.
- **Claims.** A claim is stored under the name in the edge's certificate, and only steering can name another edge.
- **Tag scheduling.** The change to followers only lowers their limit, and leaves the check of a link's share as it was.

## Unsettled

- After late tags, 0.1 s of busy time now replaces the nominal tag capacity. An edge whose clients read scattered cold content might lower the estimate for all edges sooner than before.
- The one contact that supplies the membership gets every third heartbeat, so an edge of a large fleet learns of a peer's drain or exclusion up to 2 s later.
- With two forwarders silent, other origins hear of an edge after 4 s, of the 5 s after which it is down. A round trip of over 1 s would exceed that.
- A task queue is first in, first out by task, so a peer gets a share of the fill thread in proportion to its concurrent requests.
