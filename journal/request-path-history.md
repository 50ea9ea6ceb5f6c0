# Dates and history per request path

## Problem

`Last-Modified` must strictly increase, and the resume guard must know whether a path ever held
other content. Both concern the path that the client asked for. With symlinks such as `latest -> v2`
and `ubuntu -> .` there are unboundedly many request paths, so neither can be stored per request path.

## Dates

Each node has the date at which its name took its present content. A publish's date is the later of
the clock and the tree's newest date plus one second. A request path's date is the maximum over the
nodes that its resolution visits: if a generation changes the result, the first node at which the
old and new resolutions diverge is new.

Symlinks and the final file are not enough. With `a -> b/../c`, replacing the symlink `b` with a
directory changes what `a` returns, and no symlink or file on the new route is new. So directories
contribute their creation date too.

- A counter per path would run ahead of the clock less often, but needs a record of every deleted
  path's date and fails for retargeted symlinks.
- The clock is the earlier of the publisher's and the origin's, because one clock in the year 2100
  would move dates there for good.
- A listing shows symlinks as their targets. A directory that has one therefore takes the date of
  the whole tree. That costs a 200 where a 304 was possible, and keeps the check O(1).

## History

| Option | Result |
|---|---|
| A flag per node, combined along the resolution | Rejected. After `current -> 12.6`, every path below `current/` is flagged, including `debian-12.6.iso`, which never held anything else. `wget -c` of the release image would get 412 on release day |
| Tombstone nodes in the tree | About 150 bytes for every path ever deleted, for ever |
| Every past target of each symlink, and a 16-byte fingerprint per replaced or removed path | Chosen |

The check resolves the request path in every way that it could ever have resolved, ignoring when each
symlink existed, so it can err only toward refusing. It gives up, and refuses, after 20,000 steps.
It runs only when a request needs it.

A seeded test applies 150 random histories of 40 publishes and rollbacks under random clocks, and
compares each of 121 request paths with everything that it returned before, on the state and on a
replica reloaded from a snapshot in the middle of each publish.
