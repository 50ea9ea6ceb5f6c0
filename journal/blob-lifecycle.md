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

Digest-mode downloads hold no pin at an origin. `minimum_retention` protects them instead.

## Replication

An origin always pulls: it asks all peers what they lack and fetches from the first one that has
the blobs. Uploads, repair on a request, background repair and the catch-up of an empty disk are the
same code, and a dead peer costs nothing while another answers. Learners start after the majority
is reached, so they do not compete with the voters for the first origin's uplink.

A majority is enough for durability but not for serving. On eight machines, a publish of 5.5 GB was
confirmed after 114 s, and the origins outside the majority lacked its 4 GB image for another 40 s:
5,376 requests were refused and clients stalled for 45 s. A publish now waits for every origin that
still answers probes, for at most twice the duration of its upload. Probes are used instead of byte
counts because the `fsync` of an image shows no progress for many seconds. Origins also pick a random
holder of a large blob. Sending each image to one peer at a time would double the holders each round,
but was not built: one slow voter could then occupy the only source. With eight origins on one
machine and a 200 MB file, 5 and 6 origins held it at confirmation before the change (0.8 s) and all
8 after it (1.0 and 1.2 s); with one origin paused, the other 7 held it after 1.9 s.

The check before a promotion must be quick, because every restart waits for it. Each origin lists its
store once, by directory and without `stat`, and afterwards examines only new generations. The leader
compares the short lists of what each origin lacks. A blob that no reachable origin holds is
disregarded; otherwise one lost file would block every later restart.
