# Maintenance loops, and what one failed item does

## Problem

A round of collection was one chain of `?`: orphans, then the rewrite of every pack, then releases, then deletions. One corrupt pack, locked key,
unanswered request or leader without the bucket stopped it before it reached a takedown, often with a healthy `status`
([X601](bugs/x601-failed-repacking-stops-deletions.md), [X602](bugs/x602-leader-without-bucket.md), [X603](bugs/x603-unanswered-deletion.md),
[B601](bugs/b601-takedown-waits-for-repacking.md)). The rule is now that a failed item delays only itself.

## The loops

An unreadable page of the catalog is no item: it restarts the task of `replication` that meets it after 5 s, by which time it is usually repaired.
The loss of the quorum stops every loop that proposes or deletes.

### An origin's bucket (`replication/src/bucket`)

| Loop | Item | If one fails | Shown by |
|---|---|---|---|
| Takedowns | An object | It alone is repeated, after 0.5 to 16 s. Attempts overlap, and only eight packs that hang at once delay other packs, by up to a minute | `collection_stopped` at once, `takedown_overdue` after 15 s |
| Garbage | A key | The others are deleted and their objects forgotten. It is repeated in the next round. A failed plan does not skip the deletions | `collection_stopped` |
| Repacking | A pack | An unreadable one is left out of its batch. A failed write costs its batch of eight, until the next round | The same |
| Orphans | An epoch, a key | Later epochs are swept, and the catalog's mark waits at it | The same |
| Delegation | An origin | The next one by name takes the work after 2 s | The log |
| Move | A batch of blobs | The others are copied, and the next pass repeats it | `store status` |
| Scrub by listing, and by reading | An epoch, an object | The pass goes on | `damaged_objects`, the log |
| Recheck of damage | A segment | It stays damaged | `damaged_objects` |
| Marker, probe, metrics | One request or none | The next tick repeats it | `bucket_failing` |

### An origin's disks (`replication/src`)

| Loop | Item | If one fails | Shown by |
|---|---|---|---|
| Takedowns | A blob on one disk | The other blobs and disks go on, and it is repeated every 0.5 s. A cache disk that hangs costs 2 s once. A blob store that hangs holds up its own deletions | `takedown_overdue` |
| Unreadable packs | All such packs | They stay while they may hold a needed copy, and delay nothing else | `takedown_overdue` |
| Audit | A blob, a pack | The next audit repeats it. A failed search for vanished files does not skip the erasure from packs | The log |
| Repair | A blob | The others are fetched, and it is repeated within 10 s | `missing_blobs` |
| Scrub, recheck of damage | A blob | It goes to repair, and the pass goes on | `missing_blobs` |
| Confirmation | A blob | The others are confirmed | |
| Holds | A peer | Each has a request of its own, which the next renewal repeats | |
| Expiry | A step, a publication, an archive | The other steps and publications go on. After a rejected removal, a random archive is next | The log |
| Disk probe, stopwatch, paths of lost files | None | The next tick repeats it | `disk_fault` |
| Eviction from a cache disk | A file | It leaves the index and stays on the disk until the next start. A takedown deletes it by its name | |

### An origin's catalog and other state

| Loop | Item | If one fails |
|---|---|---|
| Page repair, page scrub | A page, a peer | The other pages are repaired, from the next peer. A state that stays blocked is replaced |
| Page saving, page collection, blob index | The whole step | It is repeated, and no other loop waits for it |
| Admission, announcements, release probes | An origin | Each has a poll of its own |
| Promotion, format upgrade, read groups, leader placement, recovery, checks of quorum and delays | One decision | The next tick decides again |
| Exchange of history, descriptors and sent blobs; forwarding of heartbeats | A peer | Each has a task or a timeout of its own |
| Saving of leases, status, evidence and sent blobs | One file | Each file has a task of its own, which repeats the write |
| Notices of a replacement; copies of clients' balances and charges | A peer | The requests run together, each with a timeout. A notice is repeated, and a peer that has missed a charge gets the whole table once it answers |
| Hashing for `Digest` | A blob | Each has a thread of its own, and the next request repeats it |
| Expiry of saved pins; the roster of edges; the report to a successor | The whole step | The next tick repeats it |
| Descriptor table, versions of tables, index of blocks, log of takedowns, traffic statistics, draining of slow edges, gauges | None | They use only memory |
| Renewal of the credential (edges too) | An attempt | It is logged and repeated |

### An edge

| Loop | Item | If one fails |
|---|---|---|
| Polls for the versions of tables; heartbeats; distances; links | An origin | Each has a task of its own |
| Fetches of takedowns, blocks, revocations and the servers for plain HTTP | A table at an origin | Each pair has a loop of its own |
| Erasure of takedowns | A disk, a record | Each disk has a task of its own. A record is repeated every 5 s. A disk that is out of use shows as `lost_cache_disk`, and is erased when it returns. One that is no longer listed is not ([X745](bugs/x745-unlisted-cache-disk.md)) |
| Disk monitors | A disk | Each has a thread of its own, and opens it again every 2 s |
| Lease renewals, announcements of space and faults | An origin | The requests run together, each with a timeout |

### A DNS server

| Loop | Item | If one fails |
|---|---|---|
| Polls of the fleet, of slow edges and of revocations | An origin | Each has a loop of its own. The three requests of a poll of the fleet run together, each with a timeout |
| Probes | An edge | Each has a task of its own |

Cases put faults into takedowns, garbage, repacking, orphans and delegation. The other rows are from reading the code, and no case covers the changes to expiry and the audit.

## Who does the work

| Option | Result |
|---|---|
| Hand over the leadership | It competes with the placement of the leader and with the handover from slow members, and in an outage of the bucket it would circle |
| Every origin collects | Safe, but each pack is rewritten by all, and each examines the whole catalog |
| Followers poll the leader's report | Requests for ever, on a healthy site |
| **The leader lends the work, for 5 s at a time** | No request while it works. The reply brings the errors and the progress of a move to the leader's report |

The first draft lent the work only while the marker could not be read, which missed a leader with a read-only key. Now any failure of collection moves it on
after 5 s. Most failures are the same everywhere, and a new collector examines every object, so that time doubles up to 10 minutes. Moves and the scrub
follow only a leader that is cut off, since they lose more by a restart.

## A pack with a taken-down member

| Option | Result |
|---|---|
| Copy the other members and delete it, as before | Every earlier backup of the catalog loses those members, so it could not run after a restore either |
| Keep it for `store.deletion_delay` | The content stays for three days |
| Zero the member in the live pack, with no copy | A wrong read or write would destroy the only copy of its neighbours |
| **Copy the other members, then zero the member in the retired pack** | Earlier backups and a former cluster lose only what is taken down |

It is the only key that is written twice. A review found that a corrupt read would be written back, and that a delayed PUT could undo a later redaction. So the body
has only verified members, the PUT has `If-Match`, and a read must show the zeros. If the store refuses the PUT and the pack is unchanged, it is repeated without the condition
([L891](bugs/l891-store-refuses-if-match.md)). Without it, a delayed PUT can undo the next takedown in the same pack, so the pack is read again after one `publishing.audit_interval`
([X895](bugs/x895-delayed-redaction.md)). The pack grows by one byte, by which a restored catalog's check of sizes notices it.
After five failures, which take about 20 s, the members that fail verification are zeroed too ([L892](bugs/l892-corrupt-member-stops-redaction.md)). If that fails twice, after about 40 s, the pack is
deleted in the same attempt ([L921](bugs/l921-pack-deleted-after-puts-recover.md)): the takedown outranks the earlier backups.

## The deletion delay

| Option | Result |
|---|---|
| Start a duration of [elapsed time](elapsed-time.md) at each retirement | Exact, but it changes the effect of three commands, so it needs format 8 and would not protect a site during its upgrade |
| Stamp with the wall clock | A step of a majority's clocks still ends it |
| **Let each round add the time that its origin has measured, up to 20 minutes, and wait 20 minutes longer** | No new state. Time without rounds, as during a suspension, counts for at most that |

## Measurements

Seconds from the end of `splitkey takedown` until the content has left SeaweedFS, three times each, with three origins on one busy machine. The new code is a development build.
Both look for takedowns once a second, which explains the spread. A site's first takedown now waits for two such ticks.

| Files of the site | Content | Release 0.5.0 | Now |
|---|---|---|---|
| 10,000 | 1 MiB | 0.12, 0.17, 0.94 | 0.22, 0.97, 1.71 |
| 10,000 | 4 KiB in a pack of 101 files | 0.17, 0.54, 0.86 | 0.27, 0.49, 0.97 |
| 100,000 | 1 MiB | 0.17, 0.67, 0.98 | 0.21, 0.86, 1.31 |
| 100,000 | 4 KiB in a pack of 101 files | 0.24, 0.49, 0.96 | 0.27, 0.43, 1.02 |

Each takedown still reads the members of every object, as before, which was not measured on a larger site.
