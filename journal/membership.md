# Fleet membership

## Problem

Peer fill needs each edge to know the others, and DNS and `status` need their load. There are up to
1,000 edges, none trusted, and they come and go.

## Options

Sizes are computed, for 1,000 edges at about 50 bytes per entry.

| Option | Cost | Why not |
|---|---|---|
| Members in the replicated catalog | An fsync on a majority per join or leave | An untrusted edge could write to the log at will, and membership would freeze without a quorum |
| Gossip between edges | Nothing at the origins | Edges could forge each other's departures |
| The full list in every heartbeat reply | 1,000 × 50 kB a second = 400 Mbit/s | 2% of the uplink, and quadratic |
| Soft state with deltas (chosen) | About 100 bytes per edge, origin and second | Origins' views differ for a moment, so fill must tolerate different views |

Each edge sends heartbeats to every origin, so any origin can answer `status` and DNS alone. It takes
deltas from only one, since cursors belong to one origin process.

## Details that came from thinking through failures

- A restarted origin knows no edges. An edge that took its snapshot would believe itself alone and
  fill everything from the origins. So for its first 4 s an origin withholds deltas from edges that
  already have a view.
- An edge that changes its region in each heartbeat would make the origins send that change to 999
  others. Changes are limited to one per edge in 5 s. An edge that always asks for a snapshot is
  charged 1 ms per entry before its next delta.
- Edges started together would otherwise disagree on owners for up to a second, which is when a test
  or a restarted fleet first fills. A new edge polls every 150 ms for 5 s, and is ready only after an
  empty delta.
- A revoked name is never forgotten by an edge, because a snapshot from an origin that has not loaded
  its catalog yet lists no revocations.
