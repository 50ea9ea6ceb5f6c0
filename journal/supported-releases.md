# Rolling upgrades start from 0.4.0

## Problem

Each node could run beside 0.2.0 and 0.3.0. That took a second fill protocol, two versions of the relay frames, a helper process that held locks for a
replaced origin, and a fallback at each newer route. Nine open bugs (L38, L64, L67, L70, U4, X36, H8, H92 and H130) were in the old processes or
in what they forced on the new ones, and no change to the new ones could fix most of them.

## Decision

That code is deleted. Stored data of every release still opens. [The protocol](../docs/protocol.md#releases) lists how an older process is refused.

## How to recognize an older peer

The TLS handshakes of 0.3.0 and 0.4.0 are the same, and 0.4.0 must still be accepted, so no new ALPN identifier or greeting can tell them apart.

| Option for origins | Why not, or why |
|---|---|
| Ask for the newest format on each new consensus connection | Costs every election a round trip, for ever, and does not cover inbound connections |
| Exit if a peer is older | One origin that is started with an old binary would stop all the others |
| Check only at the start | Misses an old origin that starts later |
| Probe every second while the catalog's format is below 6, and cut off an older peer (chosen) | Raft already tolerates a partition, and an upgraded site pays nothing |

An old origin that starts after this one can exchange messages until the next probe, about 1 s later. A new edge only reports an origin of 0.3.0, and still relays to it:
that origin's relay frames do not show its release.

## What looked obsolete and stays

- An edge still sets three bits in each Ping, because an origin of 0.4.0 waits for them.
- The reply to a takeover still has a number. Without it, a successor of 0.4.0 would start its lock holder.
- A successor still remembers the ends of its predecessor's descriptors. That was added for 0.3.0, but any replaced process offers them until it next hears from its successor.
- Requests without an ID remain for a stored catalog of format 2 whose upgrade waits for a silent member.
