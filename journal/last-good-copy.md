# Keeping the last good copy

## Problem

Release 0.5.0 took a record in the catalog for a copy in [the bucket](bucket.md), and one small object, the marker, for the bucket's identity, health and
owner. An independent test (a model) lost files through each of these assumptions. The rule now is that a copy goes only once its replacement is proved, and that a
copy counts only if its holder has shown it. None of the fixes adds replicated state, so they work beside origins of 0.5.0.

## Proving a move

| Option | Result |
|---|---|
| Read each object back right after its PUT | Survives restarts, but misses what publishes wrote during the move, and old objects when a move to local disks is reversed. Chosen for packs and kept copies |
| Each origin reads an object before it deletes its copy | Only beside origins of 0.5.0 ([L966](bugs/l966-audit-trusts-unread-object.md)): it reads the site once for each origin |
| The leader reads every object before the move ends | Chosen. It keeps its progress in memory, so a new leader reads again |
| Each origin sends a HEAD before it deletes its copy | Chosen as well. It covers a loss after the move, and an origin that was down |

The HEADs run outside the audit's deletion lock, which a takedown needs. A second barrier then confirms the phase, so a move to local disks that has counted the copy keeps it.
Putting unproved blobs into the queue of released ones was dropped on paper: its overflow starts a full audit, which would refill it without end.

After the HEAD, the object is the only copy, like that of any file that was published to the bucket.

## Damage or outage

A status does not tell them apart: SeaweedFS cuts the reply for a bad checksum, and an absent bucket answers 404. So the verdict compares objects. One that keeps failing while
another is read is damaged; if the other fails too, the bucket is failing. The verdict can be wrong when part of a store is down, so nothing is deleted or refused
because of it. It only makes a publish upload, an audit keep a copy, and a lookup read that segment first.

## The marker

| Question | Rejected | Chosen |
|---|---|---|
| Is this the site's bucket or a replica? | Comparing `store.url` and the endpoint: a replica may have the same name, and one bucket several endpoints. A new key for each check: it needs a DELETE, which a suspended cluster must not send | Each origin overwrites one key with a nonce, and a majority reads it |
| Which cluster may delete? | Both epochs in the marker: 0.5.0 parses exactly one number | A second key |
| Have the objects been checked since a restore? | `resume-collection` waits for the scrub, which takes hours on a large bucket. A field in the catalog, which a mixed cluster lacks | A key that the leader writes after a complete listing |

A review on paper changed the design in three places. One dissenting voter no longer refutes an origin, since a single replica would otherwise stop all takedowns. Deletions need no proof,
only the absence of a refutation, since a full bucket refuses the nonce. And `resume-collection` overrides an epoch that a replaced cluster of 0.5.0 has written.

One test failure came from the first version: the longer check of the bucket ran between reading an upload's epoch and registering it. A round of collection could close that epoch, which would explain the orphan that the test saw.
The epoch is now registered first.

## A lead that did not reproduce

An origin's report of its missing blobs waited only for a generation, and the end of a move to local disks starts none. An origin that had not applied that end would report nothing as missing.
We stopped one origin's log writes during a move and removed another origin, and 0.5.0 refused the removal. It probably needs an origin that appends entries but does not apply them, since the check is
repeated before each step of the change. A report now follows a read barrier anyway, unless the origin's content is on local disks already.

## Cost

Three origins and SeaweedFS behind the tests' proxy, which adds 30 ms to each request. Development profile, files of 8 MiB, on 32 cores at a load of 40 to 70. Both versions ran at the same time, three times, with three publishes each.

| Operation | 0.5.0 | Now |
|---|---|---|
| `store move bucket`, 64 MiB | 1.6 to 1.9 s | 2.2 to 6.4 s |
| `store move bucket`, 640 MiB | 2.7 to 5.0 s, no GET | 6.0 to 8.3 s, 321 GETs of 640 MiB |
| A publish of 64 MiB | 0.26 to 0.61 s | 0.39 to 0.72 s |
| A publish of 640 MiB | 1.6 to 4.5 s | 1.2 to 3.8 s |
