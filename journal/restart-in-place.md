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
