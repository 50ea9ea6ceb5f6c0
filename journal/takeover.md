# Any origin can tag a long response

## Problem

An image takes 53 minutes at 10 Mbit/s and was tied to one origin. Killing one of eight cut 35,800 of 200,000 downloads, and a
replaced process ran for hours. outages.md had ruled out moving a connection because that needs the MAC key. But origins already
share the site's private key, and a response's remaining records are fixed once it has started.

## The invariant

"One tag per sequence number" became "one plaintext per sequence number", which needs no fencing between origins.

| Option | Result |
|---|---|
| Keep the connection open, and return it to its home after the response | Not built. The home would need the client's input throughout, and could be dead |
| Consume the tagger into a descriptor that ends with close_notify | Chosen |
| Seal when the response starts | Not chosen. Every short-lived request would be copied to all origins, and a draining origin could not seal what is running |
| Seal at the next tick, from the next record that the stream emits | Chosen. Sequence numbers that tasks already hold are part of the descriptor; the lying-edge simulation leaves random tasks unfinished to check that |

## Which responses

The threshold is on the file's size, because a resumed image can have a short remainder. At 128 MiB, a reserve of two minutes at
10 Mbit/s covers any smaller file.

The first version kept the connection of a short range open, and closed it without notice if it still needed tags after 5 s. That saved
handshakes for clients that fetch an image in pieces, but Python's `http.client` then failed on its next request. Now every range
of over 2 MiB announces the close. apt is exempt by `User-Agent`, so that a large first package cannot end its pipelining.

## Sharing

| Option | Result |
|---|---|
| Through the Raft log | Ruled out: keys would reach disks |
| Holders poll | Not built. A replaced process has no listener, so the successor of a sole origin could not ask it |
| Push whole descriptors, and everything to a restarted origin | Not built. By calculation seven senders would each send 60 MB |
| Offer IDs, and send what the receiver lacks | Chosen. One message serves creation, renewal and restarts, for one more round trip |

Only the edge's `Close` or the end of the download drops a descriptor everywhere. A timeout must not: a home that resumes after a
pause would end a download that has moved.

## Descriptors that outlived their download

`short_and_multipart_ranges_…` timed out once in several hundred runs. 400 runs on busy cores did not repeat that. Pausing a random origin for 0.3 to 1.2 s, again and again,
did: the test waited for a descriptor that only the idle timeout of 10 minutes would drop. This is the probable cause of the first timeout, whose log was not examined.

| Build | Timeouts |
|---|---|
| 641a6ea | 5 of 600. One of them waited for a count of 2, not 0, and was not traced |
| An origin remembers an end that arrives while it still uses the descriptor, and a failed update's ends are sent again. Both were found by reading | 3 of 400 |
| An edge that had every tag, and so left a silent or draining origin, sends `Attach` and `Close` to any origin when the client has finished | 1 of 800 |
| The same, with the reference downloads last | 0 of 600. In one run, at a load average of 320, a connection closed before its response began |

Keeping the old route until the end was not chosen, because that origin's `send_timeout` could then abort a complete download. The notice is sent once. It is lost if no link accepts, or
if the home has not shared the descriptor yet; the last timeout was not traced to either. It came, like the three before it, from the test's reference downloads, which now run last.

One run on 641a6ea failed its comparison of bodies. The reference was an earlier response whose status was not checked, so a 503 during the pauses would explain it. The test now compares
with the seeded content; no byte differed in the 2,300 later runs, 500 of them on 641a6ea. None of them got a 503 either, so the explanation is not confirmed.
The failed run's log supports it: one origin knew no leader for 1.8 s before the restarts, and a read barrier times out after 1.5 s.

## Credits after a move

If credits for the previous origin's tags earned nothing, a moved download would run its reserve down to zero before it got a new
one. If they counted in full, one false claim would earn 1 GiB of tags. They count at up to 100 Mbit/s.

## The bound for invoices

It rose by 6 MB for a 944 MB download across restarts in place, because a replaced process serves no metrics. Sending its counts to
the successor would have left the same loss at every plain restart, between the last scrape and the exit. Both processes now add
to one locked file each second, and only saved totals are exported, since Prometheus would take a decrease after a crash for a reset.
