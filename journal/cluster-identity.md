# Cluster identity

## Problem

Every cluster under one CA has valid credentials: the site, a rehearsal of a restore, a test cluster on a removed machine, and the
cluster that a restore has replaced. A rehearsal and a real restore were the same command, so nodes had to guess which one was the site.

| Who guessed | From | Wrong answers and outages |
|---|---|---|
| Edges and DNS servers | Whether a report kept half of the known origins, the first commit's nonce, the date of the last loss, and who had displaced whom | [W7](bugs/w7-removed-origin.md), [W36 to W38](bugs/w36-removed-origin-returns.md), H48, [H80](bugs/h80-restore-on-standby.md) |
| A recovery | A file saying that the disk had seen another quorum, and whether that cluster had run without it | [H95](bugs/h95-old-origin-outranks-restored-site.md), [L61](bugs/l61-abandoned-restore-supersedes-site.md), [H134](bugs/h134-old-disk-outranks-small-restore.md) |
| Nobody | An origin with an old disk and an old configuration looks like a site of one origin | [L9](bugs/l9-old-disk-and-configuration.md) |

Fix after fix caused the next bug. W38 and H48 show why: an edge gets the same messages in both, and must act differently. The
missing information is the operator's intent, so the operator now states it.

## Design

The catalog holds an ID, an epoch, the epoch of the last declared replacement, and whether the cluster is a rehearsal. One order
decides everywhere: the later replacement wins, and within one replacement of one ID the later epoch. A rehearsal never wins.

Edges and DNS servers store the identity with the log ID of the newest membership that they have seen. They send both in each TLS
handshake with an origin, and **the origin** checks them after the read barrier of each request. Their poll only steers connections
away from origins that would refuse, and finds a replacement.

## Options

| Question | Rejected | Why |
|---|---|---|
| Where to check | In the follower, from its poll | A relay link reconnects to a wiped machine before the next poll returns. Using only origins with a recent reply would drop every origin that lacks a quorum, and with it the 503s and the downloads that wait out an outage |
| How to send the expectation | A relay frame and an HTTP field | Three protocols would each need it. A second ALPN entry covers all, costs no round trip, and is authenticated. Release 0.4.0 drops such a connection, which is right: it cannot be a member once an identity exists |
| Default of `restore` | Replace, as before | The forgotten flag serves old content |
| | Rehearse | The forgotten flag prolongs an outage, and nothing says so until the edges refuse. A usage error costs seconds |
| Epoch | A counter | Two restores of one backup get the same number, and a backup of release 0.4.0 has none. So it is at least the origins' median clock, and `--after-epoch` overcomes a clock that was ahead |
| When a restore gets its epoch | In `restore` | A mistaken restore on one machine would outrank the intact disks without ever having run. It gets it at its first start, which needs the other origins empty or declared lost |
| Replacement by ID | Require the site's ID | A new `bootstrap` and an old backup cannot know it |
| What a follower witnesses | The generation | It would write its file at every publish, and a rolled-back origin can publish its way past a number. A membership entry changes at every restart, and a log ID cannot recur |
| The ID of an upgraded site | Random | Disks from before the upgrade would become another cluster. The first leader's node ID is random, and every copy of the log has it |
| A follower stops a replaced origin | | Edges are not trusted. Their statements only appear in `status` |

## What a review of the design found

A model that did not write the design attacked it on paper.

| Finding | Outcome |
|---|---|
| A restore is started once beside a running majority, which confirms publishes for a week. After a crash of all, the restored disk wins | A recovery refuses if the replaced disks are a quorum of their own voters and no fewer than the replacement's |
| The first order (epoch within an ID, replacement across IDs) had cycles, and a plain `recover` on a replaced cluster took the edges back | The replacement is compared first. Going back needs `--replace-site` |
| `recover --without` raised the epoch in a separate proposal, which a crash could lose | It no longer raises it. A forced recovery writes the epoch among its own entries |
| Connections keep the expectation with which they opened | They end when their origin reports a mismatch. Other connections stay, so no download is cut |
| A read group's barrier does not wait for membership entries, so a healthy origin may lack the witnessed one | An origin also passes if no recovery lies between the entry and its log's end |
| A rehearsal at a member's address would count as a copy of the site's blobs | Origins state whether they are in a rehearsal, and the blob routes check it |
| The record's file may be unwritable or torn | The node warns, and goes on from memory. The file is not bound to the CA, which rotates |
| Release 0.4.0 would ignore the second ALPN entry | It does not, and a case shows that |

## What the tests found

- The coordinator's second report, after its fence, had no identity. Its plan then changed, and a site with one restored and one old disk never resumed (H134's case `2 1`).
- The cases of L61, W42 and W7's `--start-edge` expected an edge to serve a replaced cluster, rolled-back disks or a rehearsal on their way to the bug. Edges now refuse
  all three, so those steps were changed.

## What an independent test found

On real processes, a revoked origin could replace the site ([X90](bugs/x90-revoked-origin-replaces-site.md)), a replaced majority confirmed publishes
([L100](bugs/l100-replaced-majority-confirms.md)), and a rehearsal blocked a recovery ([H190](bugs/h190-rehearsal-blocks-recovery.md)) and left its revocations behind
([H191](bugs/h191-rehearsal-revocation-stays.md)). A new edge followed a test cluster ([W130](bugs/w130-new-edge-follows-test-cluster.md)). [X92](bugs/x92-unheard-revocation.md) is open.

Two suspicions were wrong. A test cluster at a voter's address counts as no copy, because it fetches blobs only from its own members. A new epoch cuts no
download and prevents no move: the cuts in a first attempt were of a file below `tagging.min_takeover_size`.

## Leaving a replaced cluster

Only the replacement's own origins could tell a node that the site had moved, and commands were never told ([L613](bugs/l613-command-confirms-at-other-cluster.md),
[W607](bugs/w607-edge-stays-with-replaced-cluster.md), [W612](bugs/w612-large-fleet-serves-replaced-cluster.md)). The knowledge now goes to the replaced cluster, which refuses everyone.
That one refusal covers edges, DNS servers and commands, also those of release 0.5.0, and needs no further polling.

| Question | Rejected | Why |
|---|---|---|
| Who spreads the news | Edges tell each other | Edges of the two clusters leave each other's membership within seconds, and commands would gain nothing |
| | The former cluster believes an edge | One edge could stop the site. So the edge only carries an origin's signature |
| | `restore` refuses while a former voter has a quorum | It cannot reach them in the cases that matter |
| Where the refusal is kept | In the catalog | It needs a new format, and a quorum that the former cluster may regain only later |
| How long a sighting at a member's address counts | For good | A restore that nobody followed could not be abandoned (H95) |
| When a command surveys the origins | Before its first request | Every command would wait three round trips to the farthest origin, and then start |
| | Only until the first answer | A short publish at a near former majority ends before a distant replacement answers |
| A command's log position | Checked, as for edges | A publish on rolled-back disks is served once the loss is accepted, so it is not lost |

A model that did not write the design attacked it on paper.

| Finding | Outcome |
|---|---|
| An edge could keep the notice of an abandoned restore, and stop the site months later | The notice answers a challenge of the recipient |
| A restart of the former origins forgot the notice | They store it |
| Members that an edge had only discovered got no notice | It tries each of them 20 times |
| Exit code 1 promises that nothing has changed | A doubtful command exits with 4 |
| Skipping the survey after any timeout would skip it after nearly every restore | Only the silent origins are not awaited |
| A revoked origin could capture a command's record | The record has the revoked origins, as an edge's does |
| The refusal hides the only copy of what the backup lacks | An origin's credential still reads it. Open reads would let an unchanged publish, or a backup, succeed there |
| A stolen origin credential can sign a notice that no later epoch exceeds | Not changed: until it is revoked, it can call `replace-site` on the site itself. A revoked signer's notice counts for nothing |

A wrong guess: refusing request IDs at a replaced cluster also stopped `recover`, the only way back to it.

## What stays

- `backup` still proves descent from the catalog's lineage. That answers another question, whether a generation is in the site's history, and
  the backups of earlier releases have no identity.
- Voters still announce themselves to an origin that cannot know them (L9). That keeps it from confirming publishes alone, and covers a new edge.

## Limits

- A new edge that lists only L9's lone origin gets the messages of a site of one origin, so no rule can refuse it. [W791](bugs/w791-test-cluster-has-most-listed-origins.md) is the general case.
- Nothing helps a node that reaches no one who knows of the replacement ([W790](bugs/w790-edge-reaches-no-informed-node.md)).
