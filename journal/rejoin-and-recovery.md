# Rejoin and recovery

## Problem

Raft assumes that a node's disk holds everything it ever acknowledged. An origin may come back from a
backup, a lost volume or a bad sector, and openraft leaves that case undefined. The cluster must stay
correct and come back with no operator, also when all origins restart.

## Options

We wrote the alternatives into one stateright model (`crates/catalog/src/consensus/model`), in which a reply
may be counted after its sender has restarted. The three losers remain as tests that must find a loss.

| Design | Result |
|---|---|
| Keep the node ID and trust the disk | Loses a committed entry, found after 249 states: the origin forgets its vote and helps a deposed leader commit |
| Keep the ID, but first copy the best log and vote of a majority of the others | Loses one with five origins, after about 8,000 states: it acknowledges, restarts, catches up from three that lack the entry, and the leader still counts the acknowledgement |
| New ID at each start; recover as soon as a majority is back | Loses one after about 70,000 states: the majority is the rolled-back origin and the one that lagged |
| New ID at each start; recover when all reported voters are back (0.1.0) | No violation in this model, but see [obsolete memberships](#obsolete-memberships) |
| New ID at each start; recover when all known origins are back | No violation |

The price of the last is that a full restart waits for every origin, or for `splitkey recover`.

The tests explore about 0.5 million states in 26 CPU-seconds. Two larger runs of
`CONSENSUS_MODEL_BUDGET=... cargo test --workspace --lib recovery_during` found no lost entry, no stale
read and no state that needs an operator:

| Writes, restarts, elections, recoveries, voter changes | States | CPU time |
|---|---|---|
| 1,3,1,1,2 | 16.1 million | 23 min |
| 1,1,2,2,0 | 11.8 million | 10 min |

The model calls the shipped recovery planner and barrier rule, but its Raft is abstract: no snapshots, no
learners that outlive a recovery, no added or removed origins, and a rollback goes to the initial disk. The
random fault test covers snapshots, learners and other rollback points on the real code. 100 seeds, with
29,366 incarnations and 3,433 new epochs, gave no stale read, lost write or stuck cluster.

## Obsolete memberships

Version 0.1.0 waited for the voters of the newest *reported* membership. Directed tests lost a confirmed publish
with a minority of bad disks: the bad disks are a minority of today's voters, but a majority of an earlier set, and
the rest of that set had stopped before the change. The first model could not see it, because its voters were always
the same three origins.

`model/membership_history.rs` drops messages and terms and keeps what the first model lacked: origins are added,
promoted, demoted and removed, and then all restart with disks from any earlier time. With the old rule it finds a
loss after about 6,000 histories with growth, and after 4,200 with learners alone. With the new rule, 71,068 histories
of four changes from three origins to five, and 51,071 of six changes from one origin, lose nothing (66 s; the
tests use one or two changes fewer).

| Rule | Result |
|---|---|
| Wait for the reported voters, and for unknown origins if they outnumber those that answer (0.1.0) | Loses entries |
| Allow as many silent origins as cannot form a quorum | Unsound on paper: with five voters, one silent origin, two bad voters and a bad learner are enough, and removals make a quorum of one possible |
| Wait for every member of the best log and every origin in any configuration file (chosen) | An entry survives while any one known origin holds it |

The cost is availability: a full restart with one dead learner now needs `recover --without`. A running origin
forgets a configured origin whose removal it has applied, or each removal would need a restart of all others.
All origins are fenced, not only voters, because a survey is not atomic and because read groups need it.

A fault run during a rolling upgrade (`--seed 102 --previous-binary`) still lost four generations, because the origin that had not been
upgraded coordinated. An upgraded origin now refuses that release's fence while an origin that it knows is silent.

What remains undetectable is an added origin that no answering disk and no configuration file knows. We
considered a list of origins beside the credentials, but a restored machine has an old copy of that too.

## Divergence

0.1.0 made an origin discard applied entries that the cluster lacked, and Raft silently truncated those past the
snapshot, since a restarted origin does not know its commit index. Now such an origin stays out and raises an alarm.

- Storing the commit index would miss the last entries before a crash, and cost a write per commit. Comparing
  histories needs no state: a command that a later leader of its own epoch replaced was uncommitted, and one that a
  recovery dropped may have been committed.
- That test alone raises a false alarm for a backup that ends with an uncommitted entry. An origin that took part
  in the recovery lacked the entry then, so it is exempt unless it has applied the entry. Absent origins get
  placeholder IDs below 2¹⁶ to tell the two apart.
- Our first version let a full restart proceed whenever the diverged origins had placeholders. A test restored a
  catalog from before a new bootstrap; its higher epoch won, and the site went back in time. The exemption now
  also needs the diverged log's epoch to be in the adopted log.
- The exemption for backups assumed that a recovery drops only uncommitted entries. `--accept-data-loss` drops committed ones, and an
  origin may take part in it with an empty mount point. Its real disk then passed for a backup, and garbage collection deleted the only
  copies within a second. Deleting the exemption would raise the alarm for a legitimate backup, so it now holds only if no forced recovery
  lies between the two logs. That needed no new state: only a forced recovery appends two entries in an epoch's first term, so logs
  from 0.2.0 are covered too.

## Blobs after a recovery

A recovery made voters without the blob check. With one origin that had missed a publish and one empty disk, all three were ready in 1 s
with one copy of the file.

| Option | Result |
|---|---|
| Check before the membership is written | Impossible: the retained blobs are known only once the log is committed, which needs voters |
| Start origins with empty disks as learners | Misses a rolled-back disk and a lost blob directory. With three voters left of five, new publishes get two copies instead of three |
| Vote and serve at once, but be ready only after the check (chosen) | No choice of voters protects a single copy. Only copying does, and `/ready` is what operators and `restart` wait for |

Every fenced origin makes the check itself, so it needs no log entry and works during an upgrade.

## What we got wrong

- **A new incarnation may not start with no vote.** The code raised its first vote to the leader of its last
  entry only to satisfy openraft, and the model left that out. After 1,540 states the model showed a deposed
  leader truncating a committed entry on two fresh incarnations, which cast no vote but hold the log that a
  recovery needs. The line is now documented as a safety rule.
- **The first random fault test could not see a stale leader.** With the check for later leaders removed from
  the barrier, the model failed and the random test passed: its partitions were too short. It now isolates
  the leader for four election timeouts.
- **"Every read error is damage" could destroy data.** A log restored under the wrong owner would have been
  replaced. Files that cannot be opened now stop the start.

## Smaller decisions

- *When to recover.* "A quorum of the membership's IDs runs" is the wrong test. If the coordinator dies after
  writing the new membership, the fenced origins are such a quorum but do not know it. The planner asks
  whether any running incarnation could win an election with its own log.
- *A needless recovery is safe*, because fencing stops each voter before its log is read. So the survey needs
  no consistency, and the model lets any origin start one at any time.
- *Two empty disks out of three stop the cluster.* Adopting the survivor's log needs no operator, but the
  survivor may be the one that missed a confirmed publish. The log stores "empty or damaged, and not caught
  up since", so that a second restart does not hide it.
- *A disk from the time when the cluster had one origin* names only itself as a voter. The configuration file
  is outside the data directory, so its list of origins is the guard.
- *The leader polls for restarted origins.* A join request could arrive late and displace a newer
  incarnation.
- *Votes are not stored*, since no ID is used twice. Only the epoch is, so elections work on a full disk.
- *Own log file.* It had to tell a torn append from damage and to retry a failed write without stopping
  Raft, and it is about 200 lines. We did not try an embedded database.

## openraft 0.10.2

Four fixes came after this release. The unsynced vote (891475533) does not apply. The unsynced log
(65a496296) is synced at load. Log gaps (896affedf) need a faulty sender or transport. The snapshot over a
shorter log with a higher term (da57e448e) does apply: our test panics inside openraft without the
workaround in `server.rs`.

## Rejoin, as released in 0.3.0

An origin cannot tell whether its disk is old, and the leader may still count an acknowledgement from before
its restart. So each start is a new *incarnation* with a random Raft node ID, which the leader adds as a learner. It promotes that
learner through a joint membership, and checks before both steps that every retained blob is on a majority of the new voters.

## Recovery, as released in 0.3.0

If no running incarnation could win an election, the origin with the most up-to-date log coordinates a recovery. It requires that:

- every member of that log answers, and every origin in any answering origin's configuration file, because a silent one may have become a voter;
- the voters with empty, damaged or diverged disks are not a majority;
- no log has diverged from its own, unless an earlier `recover` left that log out.

It then *fences* each origin, which stops its incarnation, stores a higher *epoch* and reports its final log. If the coordinator's log is
still the best, it appends a membership of the new incarnations, and an election follows. Terms of epoch N start at N × 10⁹. Origins
serve at once, and are ready after the same check of the blobs. Bootstrap and `recover` use the same steps.

## Over 100,000 blobs lost on every origin

The blob check disregards a blob that every origin reports as missing, but a report lists at most 100,000. With more lost everywhere, no report had a list,
so `/ready` stayed 503 after a recovery and no voter could change. A test with 101,000 files showed it.

Without the limit, an empty origin of a full mirror would examine and send 5 million names at each check during its catch-up. So only when every
report is too long does the check go through the blobs in 64 parts, on a new route, and it stops at the first part that fails.
