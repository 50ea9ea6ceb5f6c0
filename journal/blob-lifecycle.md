# Replication and garbage collection of blobs

## Problem

Blobs travel outside the log, yet a confirmed publish needs them on a majority, and each origin
deletes garbage while publishes, restarts and membership changes proceed.

## Collection

| Option | Result |
|---|---|
| Reference counts in the replicated state | Not built: at least 44 more bytes per blob, and a random chunk copied per change |
| A log entry that lists the blobs to delete | Not built: it misses files that only one origin has, such as those on a restored disk |
| Mark and sweep on each origin; the log reserves blobs (`Stage`) and releases them (`Abort`, `ExpireGenerations`) | Chosen: no permanent memory, and the same pass finds missing blobs |

The races, and what closes each:

- *A sweep marks an old state while a new publish counts a garbage blob as present.* A publish
  reserves before it counts. The sweep begins recording the blobs that it reports present, and only
  then takes a read barrier. Each counted blob is therefore in the state or in the record.
- *A removal deferred until the last pin drops deletes a blob that was published again meanwhile.*
  The first contract for the store had this. Removal now skips pinned blobs, and the next sweep decides again.
- *A voter acknowledges a blob and returns with an empty disk before the commit.* The commit counts
  copies again, and is conditional on the voters' incarnations. Names do not suffice, since they
  survive a lost disk.
- *A delayed commit follows an abort and a delayed `Begin`.* Aborts advance an epoch that the commit carries.

End-to-end tests with a retention of zero found two faults that reasoning had missed:

- A response released its pin with its last tag, but the edge fills up to a whole lookahead later. A
  200 MiB download was reset at segment 84. Pins now last until the client has drained the bytes.
- The sweep recorded missing blobs without waking the repair task, so they stayed missing until the next publish.

## Digest-mode downloads

These held no pin, and only `minimum_retention` protected them, which `max_generations` overrides. With one
retained generation, release 0.1.0 failed a 200 MiB download after 10 MiB.

| Option | Result |
|---|---|
| The client keeps its manifest connection open | Not built: origin memory per download, and every client has to change |
| Each fill request extends a pin | Not built: an edge with a partly cached blob may fill nothing for hours |
| Edges name the blobs to keep | Not built: an edge could pin, and so read, a blob that was only uploaded |
| A manifest grants a lease, and edges can only renew it | Chosen: one entry per blob, and a new path instead of a changed message |

Leases have no per-edge share. Renewals end one hour plus a read at 4 kB/s after the last manifest, which precedes
the withdrawal. They therefore outlast the default 48 h of retention only for blobs over 677 MB. In split mode an
edge can already pin each of those without any time limit, with one byte of credit every 300 s.

Two faults remained, both with a test that fails on release 0.1.0. Leases lived in the memory of the one origin that sent
the manifest, so its restart cut the download, and so did its loss, since the other origins had collected the blob.

| Option | Result |
|---|---|
| Accept any renewal for some minutes after a start | Not built: an edge could pin, and so read, a blob that was only uploaded |
| The edge presents the read token as proof | Not built: token keys end with their process |
| Leases in the replicated log | Not built: a commit for each download |
| Save leases to a file, and let a renewal of a published blob grant one at any origin | Chosen |

The file holds the leases that edges have renewed, every 5 s, and all of them at a graceful exit. A crash in the first 10 s of
a download can still lose its lease, which matters only if its generation also expires within those seconds. An edge can now
lease any published blob without a manifest; it could already request one.

Still open: each read of a `multipart/byteranges` body must start within the token's 60 s, or the client needs a new
manifest, which it cannot get for a replaced file.

## Millions of blobs

The catalog of 5 million paths had been measured with 1,000 blobs. With 1 and 2 million, the publish itself was no
slower, but the new figures showed two faults:

| Figure | Before | After | Cause |
|---|---|---|---|
| First request for a changed file | 526 and 615 ms at 1 million paths (2 of 5 publishes) | 5-28 ms at 5 million | Fill rebuilt its set of published blobs inside a lookup. It is now sharded and built in the background |
| Empty disk until copying begins | 36 s (one run) | 6.6-10.1 s | One `stat` per path for blobs that a listing had just shown absent, and again for each promotion check |

The old benchmark missed the first because its probe asked only for a cached file. An audit still grows with the catalog
(1.0 s at 0.3 million paths, 4.9 s at 1 million, 12 s at 5 million), which is 2% of a core at the default interval.
All of this is on tmpfs: listing a cold disk was not measured.

## Replication

An origin always pulls: it asks all peers what they lack and fetches from the first one that has
the blobs. Uploads, repair on a request, background repair and the catch-up of an empty disk are the
same code, and a dead peer costs nothing while another answers. Learners start after the majority
is reached, so they do not compete with the voters for the first origin's uplink.

A majority is enough for durability but not for serving. On eight machines, a publish of 5.5 GB was
confirmed after 114 s, and the origins outside the majority lacked its 4 GB image for another 40 s:
5,376 requests were refused and clients stalled for 45 s. A publish now waits for every origin that
still answers probes, for at most twice the duration of its upload. Probes are used instead of byte
counts because the `fsync` of an image shows no progress for many seconds. Large blobs travel in segments
(journal/publish-speed.md). With eight origins on one
machine and a 200 MB file, 5 and 6 origins held it at confirmation before the change (0.8 s) and all
8 after it (1.0 and 1.2 s); with one origin paused, the other 7 held it after 1.9 s.

The check before a promotion must be quick, because every restart waits for it. Each origin lists its
store once, by directory and without `stat`, and afterwards examines only new generations. The leader
compares the short lists of what each origin lacks. A blob that no reachable origin holds is
disregarded; otherwise one lost file would block every later restart.

## The missing list after a snapshot

An origin that started from a snapshot listed that state's blobs as missing, and kept them after the log had expired their
generations. No origin could supply them, the others did not report them as missing, and so the check above withheld its
vote until the next audit. Three paths could add a blob that was not retained: that one, a repair that ended after an expiry,
and a report of damage to a reserved blob. The list now has one rule, that it holds only retained blobs of the newest state
examined. Checking it visits every retained blob, so it is done only when the list is not empty and a generation has expired
or damage was reported.

## Clocks

The leader expired generations and `--delete-after` paths by its own clock: three days ahead, it removed a path that had a day
left. A proposer whose clock was behind did the same through `published_at`.

| Option | Result |
|---|---|
| Monotonic time since this process saw the generation | Not built: with a restart every day, nothing would ever expire |
| A background estimate of each peer's offset | Not built: it misses a clock that jumps between samples |
| Ask the voters, and use the time that a majority has reached (expiry) or not passed (commit) | Chosen: it runs beside the commit's read barrier, and ends at the first majority that agrees within 2 s |

A single origin still trusts its clock.
