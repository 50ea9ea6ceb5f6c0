# One silent poll for all tables

## Problem

An edge had a follower for each of the cluster, revocations, blocks, takedowns and plain HTTP, and announced its release. With three contacts that was about 1.8 requests a second, and a visit to each other origin every two minutes.
Each open poll also made the edge send an HTTP/2 ping after 2 s of silence, made the origin check the connection every second, and woke at every log entry. Since polls were that dear, only contacts got them, and they could withhold a change
([B623](bugs/b623-contacts-withhold-takedown.md), [X800](bugs/x800-contacts-withhold-revocation.md)).

## Design

One long poll for each origin returns only the cluster's identity and five versions ([protocol](../docs/protocol.md#tables)). One task on the origin computes them, and ends all polls once a minute.
For each pair of origin and table, the follower fetches by the table's old route while its copy lacks the announced version.

| Question | Rejected | Why |
|---|---|---|
| Stream or long poll | A stream | It would save one request a minute. A poll also carries the release and `is_contact`, and needs no framing |
| Content | The tables themselves | Every origin would send each change to each edge, and 0.5.0 would need a second follower |
| Whom to poll | Contacts, or the linked origins | With 5 voters among 32 origins, any such subset can consist of learners that get no entries |
| | All origins from the start | 32,000 handshakes at once ([H300](bugs/h300-restart-with-slow-packet-processing.md)). Origins that are no contacts get one connection in 4 s, the rate of the former visits |
| Changes of the members | End every poll | They change at each restart of an origin. They end only contacts' polls, and the others see them within a minute |
| When to fetch | At each announcement | A table can return to an earlier hash between two polls. So the copy is compared with every origin again 2 s after an update |
| One fetch for many announcements | A lock | That was [B625](bugs/b625-cut-off-origins-delay-blocks.md) |
| | The n-th origin after `n * n * 100` ms, at most 4 s | Built first. By reading, a list that takes 10 s would come from all 32 origins. Now three more join within 0.9 s, further ones 10 s apart, and the next at once when none is left |
| A lost origin | Pings | Each is a wake-up. Contacts' sockets get TCP keep-alive, and a paused origin needs no detection, since the others answer |
| A new edge | Wait for every table without a limit | A long list could fail a restart in place. Origins enforce each table themselves, so the edge waits at most 2 s |

A model that did not write the design attacked it on paper. It found that a call which its caller cancels would have left a dead connection open, because only the silent poll remained; such a call now causes a ping.
It also found the unlimited wait of a new edge, the retries at an origin without a quorum (now at most one in 15 s), and that a lock file for replaced processes could be held by a paused one.

## Result

`scripts/benchmark-fleet-size --edges 150 --seconds 15 --settle-seconds 35`, with 8 origins on six cores of their own. Optimized development builds before and after this change alone, alternated, on a machine with a load of 130 to 330.

| Cores of all 8 idle origins | Before | After |
|---|---|---|
| Control threads | 0.184, 0.166, 0.222 | 0.105, 0.136, 0.143 |
| All threads | 0.267, 0.235, 0.316 | 0.165, 0.214, 0.216 |
| Traffic in 15 s, MB | 8, 8, 8 | 5, 5, 5 |
| All edges serve after the start, s | 3.5, 8.6, 8.9 | 4.3, 6.7, 14.5 |

Heartbeats, their visits and the probes of distance are the rest of the control threads' time. The polls are now 150 requests a minute for each origin, which at 250 us each is 0.005 cores for all eight.
The start was slower in two of three pairs. The load varied too much to attribute that, but a new edge does need about four more round trips before its first link.

| Seconds, nine changes each | From the command's start to the last of 150 edges | From its end, at most |
|---|---|---|
| Block | 0.14 to 0.44 | 0.25 |
| Takedown | 0.12 to 0.31 | 0.04 |
| Revocation | 0.66 to 2.50 | 0.08 |

Nearly all of a revocation's time is the command's own. A change costs each origin one reply and one request for each edge, and one origin a fetch for each edge: by estimate 0.5 s of CPU time with 1,000 edges. That size was not measured here.

**Wrong guess.** The first measurement gave 1.0 s for every block. Its clients had sent nothing, so `TCP_DEFER_ACCEPT` hid them from the edge for that second.

## Cost

Each origin has an HTTP/2 connection and an open request for every edge. A series of changes costs each origin up to 1.25 requests a second for each edge of which it is no contact, where it had none.
