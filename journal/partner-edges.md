# Edges that another company runs

**Problem.** Tried as such a company would, four jobs could not be done. `enroll` made the edge's key at the site, which then had to send it.
The site could take an edge out only by revoking it for good, and could not give a small machine less traffic. An enrolled edge that never started
appeared nowhere. And an edge had one cache directory, so a machine with twelve disks needed RAID.

## Joining

| Option | For | Against |
|---|---|---|
| Exchange a signing request and a certificate by hand | No new endpoint | Three messages between two companies |
| The token is a short-lived client certificate with its key | No unauthenticated endpoint | About 1,600 characters (estimated), and a role that every route, renewal included, must refuse |
| A signed token, with no replicated state | Works before the catalog's upgrade | Cannot be single-use |
| **A random secret, whose hash is in the catalog** | The log orders two racing uses | A protocol without client authentication on the link port |

The token pins the CA by its subject and public key, which is all that rustls needs of a trust anchor. A hash would be shorter, but needs a custom
verifier. The claim records the public key, not a flag, so a retry with the key that is already on the edge's disk succeeds. The origin signs before it
proposes the claim and replies after it, so a malformed key spends no token, and no certificate exists for a key that lost the race.

With three origins on loopback and a development build, a token has about 330 characters, and `invite` takes 30 ms, `join` 100 ms and `list` 15 ms, with 5 edges or 305.

## Draining and weights

An origin sets a drained edge's `is_draining` in its heartbeats. DNS servers and edges of 0.4.0 therefore honour a drain, and the edge cannot ignore it.

Sampling an answer's addresses by weight does nothing in a region of up to four edges, since each answer has them all. Ordering them does nothing either,
because resolvers shuffle. Naming one edge per answer gives exact shares but no failover. So the server draws a threshold, and names the edges whose weight reaches
it: exact shares, the old answers for equal weights, and a single address only while one edge outweighs every other. With weights 10, 1 and 1, that is three quarters of the answers.

Heartbeats are soft state, so "never connected" needs one log entry per edge. `enroll` must work before any origin runs, so `status` also reads its local records.

## Several disks

| Option | Result |
|---|---|
| One index, with a disk number in each location | A new format, and one lock and one queue that a hung disk can hold |
| Hash each segment to one disk, for reads too | Adding a disk hides a part of the existing cache, also from takedowns |
| **A complete cache on each disk; a read asks every index** | No new format, nothing moves, and one hash lookup per disk |

A hung disk keeps its index, because a rescan of a large disk is the last thing that a slow one needs. A failed disk is closed, so that it can be unmounted.
A sole disk has no monitor: nothing could replace it.

## Review of the design

An independent review on paper, before the code, found these.

| Finding | Outcome |
|---|---|
| Optional client certificates on the link port would open the other routes | The protocol has its own TLS configuration, chosen only if it is the sole ALPN identifier, and yields no identity |
| Tokens outlive a revoked administrator | The claim fails once the token's author is revoked |
| A rehearsal of a restore would issue real certificates | It refuses joins |
| A write that hangs across a restart in place lands after the successor's takedown | A write that ends after it was abandoned, or after the handover, erases itself. A lock would have kept the disk from the successor. If the old process exits first, the next start erases the content |
| A probe with a timeout of 3 s suspends every busy hard disk at the peak | A disk is suspended only if no I/O at all completes. A lack of space or descriptors is no fault |
| Two paths to one directory | Refused by device and inode |
| `--again` for a lost machine leaves the thief's certificate valid | The command and the manual say to revoke and rename |
| No global limit on join exchanges | Not added. A stranger already holds a socket for 5 s with an idle TCP connection, and a small global limit would let two networks block every join. An exchange counts as a handshake of its address |
| A lagging origin does not know a new token | `join` asks all origins, and repeats for 3 s |
| A dominant weight gives answers with one address | Stated in the manual |

## Containers

No container engine was available. `tests/container/docker.py` interprets the file's instructions on a Debian root from mmdebstrap, and runs each image's
entry point as process 1, as its user, with one capability. That leaves the official base images, and an engine's own behaviour such as its seccomp profile, untested.

The test found two faults. The proxy, as process 1, ignored SIGTERM, so the images start through tini. And `reload` failed across PID namespaces, where
the kernel reports the peer's process ID as 0, which rustix's type cannot hold.
