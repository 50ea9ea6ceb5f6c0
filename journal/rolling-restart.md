# Restarting and reloading without losing downloads

## Problem

A connection lives in one edge process and one origin process and cannot migrate, because its keys and
sequence counter have one owner. A restart therefore has to wait for responses, and send new
connections elsewhere meanwhile.

## Options

| Option | Result |
|---|---|
| Old and new process side by side, as nginx upgrades | Not built. Two origins would share one blob store and one Raft log, and two edges one cache. Other nodes already provide the overlap |
| Drain, exit, start | Chosen. An origin keeps its vote and its fill service until its last response ends, and only then hands over leadership. `/ready` includes regaining the vote, so a script that waits for it never takes out two voters |

The cost is that one slow download holds a node out of service for up to `drain_timeout` (1 h).

## Measurements

All on development builds, on a shared 32-core machine with a load average of 80 to 100.

The test in `tests/tests/operations/restarts.rs` rotates the certificate and restarts 3 origins and 4
edges under 48 clients. Five runs completed 9,033, 7,906, 6,991, 6,078 and 6,499 downloads, with none
failed, no response interrupted and no 503.

That result was too flattering. The load generator retries a request that gets no response, and it
retried 143 to 191 times per run: 50 to 85 refused connections, 91 to 106 keep-alive connections closed
between requests, and 0 to 5 handshakes reset. Real clients recover from the first two by themselves, but
not from the third. So the run was repeated with eight loops of curl without `--retry`, three requests
per connection, over 12 origin restarts and 12 edge restarts:

| | Requests during origin restarts | Failed | Requests accepted during edge restarts | Reset in the handshake |
|---|---|---|---|---|
| Before | 8,595 | 0 | 6,289 | 23 |
| After, three runs | 34,458 | 0 | 21,781 | 0 |

One suspect was the accept backlog, which the kernel resets when the listener closes. The cause was at
the other end of the restart: a new edge accepted clients before its first link was up, had no origin
for them, and reset them. It now leaves them in the backlog until a link accepts, for at most 3 s. The
backlog race at close remains possible, but did not occur in 36 restarts.

With only short downloads open, an origin exited 0.6 to 1.0 s after SIGTERM and was ready 0.2 to 0.5 s
after its start.

## Reload

SIGHUP applies certificates and credentials only. Logging "reloaded" after a change to another key would
mislead, so the node compares the file with the one that it started from and names the keys that need a
restart. The access log is reopened even when the configuration has become invalid, because logrotate
sends the same signal.
