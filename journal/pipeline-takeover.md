# Takeover of kept-alive and pipelined connections

## Problem

Only a connection's last response had a descriptor (takeover.md), and apt never has one. With no tag reserve, killing the origin under
200 runs of each package manager cut 455 responses that were older than 1 s. apt and dnf hid that with retries; pacman with one mirror failed 187 times.

## Options

| Option | Result |
|---|---|
| Close the connection after each slow response, with a final descriptor | Not built: apt stops pipelining for its run after such a close |
| One descriptor for all started responses, replaced at each tick | Not built: several blobs, and an edge would know a descriptor that holders lack. It would also finish responses whose version was chosen seconds before the client sees them |
| An *open* descriptor for the one response that is being emitted | Chosen. It has one blob and one log line, like a final one. The client repeats the rest, with a new barrier |
| A holder sends close_notify after it | Ruled out: a paused home may give that sequence number to the next response |

## One plaintext per sequence number

A stream's queue is append-only, and record boundaries are a function of it. So a queued response has its sequence numbers `a..b` and their plaintext.
The home appends alerts and later responses, from `b` on. Aborts, timeouts and read errors emit nothing. A holder has only `a..b`. A home that resumes
repeats the same plaintext there, and is alone beyond it. A drain may seal the same response into a final descriptor, which agrees with the open one.

The home ends an open descriptor at the credit for its last byte, since emitted tags may die in its socket. Its expiry does not end the connection.
A move does, so the edge moves only from a closed link, or from a silent one with under 3 s of tags. Release 0.4.0 gets neither frame, and declines the layout.

## What apt does at an EOF without close_notify

From `methods/` of 2.6.1 and 3.0.3, and runs of 2.6.2 and 3.0.4.

| EOF | apt 2 (GnuTLS) | apt 3 (OpenSSL) |
|---|---|---|
| While it waits for a head | Reconnects without using a retry, and stops pipelining | The same |
| In the read loop that also returned the end of a body | Fails that complete response, and retries | The same |
| In the read loop that returned a whole small response | Succeeds | By reading, fails without a retry, because OpenSSL's error stays pending |

The edge cannot see when apt has emptied its receive buffer, so a delay alone is not enough. GnuTLS returns `EAGAIN` for an incomplete record header,
so one more byte before the FIN ends the read loop, and needs no sequence number. That fixes apt 2 however late it reads (`H340 --tagged`).
OpenSSL has no such case, so apt 3 has only the delay (H341). Other clients get the FIN at once, so that they see it before they reuse the connection.

## Findings

Another model reviewed the design on paper and found no second plaintext. It asked that the copy be cut by length, not by kind of output, because a range
that ends at a chunk boundary has left the queue. The lying-edge simulation covers those ends. It also asked that every abort end the descriptor; instead
holders check takedowns and blocks, since a home's timeout must not end a download that has moved.

| Fault | Found by | Fix |
|---|---|---|
| A home that dies just after sealing leaves the edge with an ID that no holder has | Reading | The edge falls back to the open descriptor |
| A pipeline's age never restarted, so a young response without a descriptor waited 5 minutes on a silent link | Simulation | Each head restarts it |
| The edge released only a connection's last descriptor | Reading | It keeps those that the home may not have ended |

## Results

`test_package_managers_outlive_their_origin.py`: three origins, 2 MB/s for each connection, 200 runs of each client, a load average of 300 to 600.
Cells give failed runs, and in brackets the cut responses older than 1 s.

| Build | Reserve | apt | dnf | pacman, two `Server` lines | pacman, one |
|---|---|---|---|---|---|
| Before | None | 0 (82) | 0 (81) | 0 (148) | 187 (144) |
| Sharing at the tick; two runs | None | 0 (0) | 0 (0) | 0 (0) | 13 and 16 (0) |
| pacman's responses over 2 MiB are shared at their start | None | 0 (0) | 0 (0) | 0 (0) | 2 (0) |
| The same | Default | 0 (0) | 0 (0) | 0 (0) | 2 (0) |

Those four failures were a handshake or a first request (H342). With pacman alone, early sharing lowered the failures from 14 to 3 of 210; those three
were cut bodies, probably within the 100 ms for which updates are batched. The second run at the tick was meant to test early sharing, and used a stale binary.

`bench-deployed packages` on 32 idle cores, four alternating runs, in µs of origin CPU time per request:

| Phase | Before | After | Control threads, before | After |
|---|---|---|---|---|
| warm-light | 608 (583-672) | 611 (589-624) | 66 (64-72) | 80 (74-84) |
| warm-heavy | 378 (356-413) | 384 (379-387) | 10.9 (10.1-11.9) | 13.2 (11.4-13.5) |

The totals are within the noise. The control threads' share is real, 2% of the total at light load and 0.6% at heavy load: the updates that carry slow responses.
On a busy machine, three runs gave 456 against 455, and 222 (208-274) against 260 (199-302), with the edges as much slower.

## Restart in place keeps all of its parts

`passthrough` downloads, listings and paced bodies still finish on the replaced process, so it needs its pins, its budget reports and its successor's barriers.
Only the sealing in a drain could go. It stays, because it gives apt 3 a close_notify, and an edge of 0.4.0 has no other way to move.

## Next steps

- Share at a timer instead of the 500 ms tick. With over eight origins, the tick and the batching add up to more than 1 s.
- A stopping origin waits for a large package with requests behind it. It could seal that response for a client that repeats requests.
- For H1260, lengthen the delay if the connection was limited by the client's receive window.
