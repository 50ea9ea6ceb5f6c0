# Restart in place

## Problem

SIGTERM closed an edge's port and then waited for its slowest download, for up to an hour. The replacement could not start meanwhile,
since the old process held the other ports. An origin had the same wait, so upgrading eight of them in turn could take a working day.

## Passing the listeners

| Option | Result |
|---|---|
| `SO_REUSEPORT` | Not built: closing the old socket resets its backlog, and a second node started by mistake would silently share the port |
| systemd socket activation | Not built: systemd stops the old process before it starts the new one, and other supervisors lack it |
| Inherit descriptors across `exec`, as nginx does | Not built: only the old process can start the new one, and adopting a raw descriptor is `unsafe` |
| Pass them over a Unix socket, as Pingora does | Chosen. The same socket carries `reload` and its result |

The socket is abstract, because a DNS node has no data directory and a path is limited to 108 bytes. Its name comes from the
configuration file, not from a key in it, so that a reload still finds the node when the file is broken.

systemd notices a main process's exit only if that is its own child, so the successor is started through an intermediate process that
exits. It also starts nothing while any process of a failed unit remains. A predecessor therefore exits at once when it has got SIGTERM
and its successor is gone, and a successor that stops in good order waits for its predecessor.

## Origins

Two processes must never vote or write as one origin, so the order is reversed: the old process gives up leadership, stops its catalog
and unlocks the disk, and only then does the new one start, as a new incarnation like any other. No key moves: started responses need only
their blobs and their connection's keys, which stay in the old process. The price is that a successor which fails after that point leaves
the origin down, so the configuration, the credential and the certificates are checked first.

- The new process does not know the old one's pins. Passing them as leases would need renewals for an hour. Instead the old process holds
  a shared file lock, and nothing is collected while it exists.
- Edges would keep their links to the old process until it exits. A new frame kind would close the links of release 0.1.0, so the notice is
  a `Pong` that nobody asked for, which that release ignores.

## Results

24 edges under 2,200 downloads restarted at once, each in 0.3 to 1.1 s, and an origin in 3.3 s, of which 2 s are its wait for requests in flight. No connection was refused and no
download lost. The old process closes its idle connections, so 342 requests on kept-alive ones met a close, as they do when nginx reloads. `tests/deployment/run-systemd` runs the
unit under systemd 252 as process 1 of new namespaces.

## What operators hit at 8e5b3ee

| Fault | Change | Rejected |
|---|---|---|
| With one of three origins dead, a restart ended the quorum until `recover` | The successor asks every origin for its report before it asks for the sockets | A check in the old process: it would not protect the upgrade from 8e5b3ee, nor test the new `origins` and credential |
| A bad region, timeout or port passed `doctor` and left no origin running | `doctor` and the successor share their checks. The running process lists its addresses, and every other one is bound on trial | A rehearsal of the whole start, which would join the cluster as an empty disk |
| Each process waited for its predecessor: 51 origins after 50 restarts with one slow download | A replaced process passes its connections to earlier processes on, and exits | Just exiting: at the next SIGTERM the oldest would take that for a crash and cut its downloads |
| `restart` and `reload` hung behind a successor that was blocked on its disk | The old process answers meanwhile and gives up on it, and commands have `--timeout` | |
| Any user could bind the abstract socket of a stopped node | A socket file beside the configuration, reached through `/proc/self/fd` to stay under 108 bytes | A random abstract name found in `/proc/net/unix`: a command could still only guess the node's user |

Choosing an abstract socket was a wrong guess: it checked who connects, but not who listens. Commands still try that name, to upgrade a
running 8e5b3ee, but only if the listener is root, the caller, or controls the configuration.

The file lock above was not enough: it kept the blobs, but the successor refused to fill those that were neither retained nor pinned, which cut a cold
download of an expired generation. The old process now writes its pins to a file. They last for `drain_timeout` and not for the life of that
process, because an edge that has every tag still needs content after it exits. Collection no longer stops during a drain.

SIGTERM never ended a sole origin with traffic, since edges kept sending it clients. A drain now refuses connections after 2 s.

Three restarts begun together all passed the quorum check. A successor now announces its restart at its predecessor
(`POST /origin/restart-intent`), and counts an origin with such an announcement as down. After a refusal it withdraws its own and waits for a random
time, so that one proceeds. A lease in the catalog was the alternative: it needs a format change, and a release that a crashed successor cannot send.
An origin whose predecessor is 0.2.0 cannot announce, so that one upgrade must still go one origin at a time.
