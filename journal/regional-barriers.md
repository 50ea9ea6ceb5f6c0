# Regional barriers

## Problem

Serial clients pay the round trip to an origin for each request, so origins belong on several continents. But there
each request also waited 90 to 180 ms for a majority of the voters, which cancelled the gain.

## Options

| Design | Reads | Why not |
|---|---|---|
| Majority barrier | The nearest majority | The problem |
| Leases for every origin | Local | Freshness depends on clocks. A suspended machine serves replaced files |
| Each origin acknowledges each publish | Local | Any one failure stops publishing |
| Groups acknowledge the publish's own entry (first draft) | Within the region | Stale in three ways, below |
| Groups acknowledge a `Prepare` before the change commits (chosen) | Within the region | A whole silent region stops publishing |

No clock-free design both reads locally and publishes past a silent region, so the lease remains as
`consensus.read_group_lease`, off by default.

## Model

`crates/catalog/src/consensus/model/regions.rs` calls the shipped state, acknowledgement and rule. The chosen design has no
stale read in 1.7 million states with two prepares, an abort, two changes and a restart, and neither has the lease while
clocks run (2.0 million). The tests use smaller budgets, and a third prepare did not finish in 400 s. Each defect below is a test that must find a stale read.

| Defect | Shortest cause |
|---|---|
| Draft: a retried publish | The retry finds its entry committed and confirms it, with no acknowledgement |
| Draft: a group change | The next publish asks the new groups, and the old group still serves |
| Draft: a truncated entry | A member acknowledges on receipt, a rival leader truncates the entry there, and it commits anyway |
| A lease with a stopped clock | The leader waits out a lease that, for the member, has not ended |
| `Commit` after an abort | A member applies the `Abort`, and its barrier passes again |
| A successor answers barriers | It has forgotten its predecessor's acknowledgement |

The draft without retries, group changes and truncation is correct, which shows that each test fails for its own reason.

## Decisions

- **The acknowledgement is pushed.** The starting design waited until a member had learned of the commit through Raft. The
  leader knows that `Prepare` is committed, so it tells the member, which raises the index that it reports. That is one round
  trip whatever the member's lag, and a member with a full disk can acknowledge. Only the named incarnation raises its index:
  an empty origin that later bootstraps would otherwise report a commit that its log never reaches.
- **`Prepare` needs no timeout.** Only the leader makes changes, under one lock. An open `Prepare` while that lock is free is
  abandoned, and is aborted at the next tick.
- **A silent group is probed before the next `Prepare`.** Otherwise each retry of a publisher would put every healthy region on
  majority barriers for a second.
- **The log skips an unprepared change**, so a proposer that has not yet seen the first group cannot bypass it.
- **A pair that loses a member is dissolved** after ten election timeouts. Kept as a group of one it would read with no message,
  but the second failure would then stop publishing.
- **The driver chooses per round** between the group and the majority, by estimated latency. A silent member's estimate grows, so
  after one hedge (twice the round trip plus 3 ms) later rounds go straight to the majority.

## Results

`cargo bench --workspace --bench replication -- regions 0|1 40` runs 8 origins in one process, in four regions 60 to 180 ms
apart with 2 ms inside each, and publishes every 10 s. The host was loaded and the build lightly optimized.

| Median (p99) barrier, ms; worst of three runs | Without regions | With regions |
|---|---|---|
| eu | 92 (100) | 3.8 (92) |
| us-east | 92 (100) | 3.8 (96) |
| us-west | 142 (151) | 3.7 (142) |
| asia | 182 (198) | 3.7 (182) |
| A publish's barrier, `Begin` and commit, from eu | 283 | 565 |

`splitkey-faults run --seed 101 --origins 6 --regions --edges 2 --clients 16 --faults 50`, which partitions, suspends and kills whole
regions, found no violation in 407 confirmed writes.

The p99 stays at the majority's round trip, because a region sees an open `Prepare` for about 270 ms of every 10 s: the round
trip to the farthest group, plus the commit. A `Prepare` that named the changed paths would leave other requests regional. It
was [built later](publish-rate.md#regions).

## A leader that cannot reach a region

With only the leader's links to one region blocked, the leader kept its quorum, no `Prepare` was acknowledged, and no publish was confirmed in 60 s.

Relaying the acknowledgement through another origin would let publishes through, but the region would get no entries and refuse every client after
the first one. Stepping down at random would loop for as long as a region is really dead. So the leader asks the voters whether they reach every
group, and hands over to one that does. That restores replication too. If no voter reaches all groups, publishing still stops.

## The protocol, as released in 0.3.0

While any read group exists, the leader makes each change of responses (a generation, the settings, the groups) in three steps:

1. It commits a numbered `Prepare`.
2. It waits until one member of each group acknowledges that entry as committed. A restarted origin acknowledges for its predecessor.
3. It commits the change with that number, or `Abort` if a group is silent. The log skips a change whose `Prepare` is not open.

A request's barrier passes if no `Prepare` is open and every member of the group reports nothing committed beyond the applied state.
Otherwise it needs the majority, as garbage collection, administrative commands and start-up always do. An incarnation joins its group once
it has caught up, and leaves after ten election timeouts of silence. Groups survive a recovery.
