# Claims for commands that keep losing

## Problem

A command loses if another changes what it has compared. `rollback` and `publish --delete` compare their whole prefix, so beside continuous change lists they lost every attempt
(H350). A comparison that outlasted the archive's newest versions lost its base generation to thinning, without any conflict (H351). Frequent publishes without changes did the same to another job (H65).

## Options

| Option | Result |
|---|---|
| Drop the command's changes to the paths that others have changed since its base | The site ends as if it had run first, but readers have seen the others without it. A confirmed `--delete` would leave a tree that was never its source |
| Let the command overwrite them | An old scan undoes a confirmed change (L16) |
| Compute a rollback in the state machine | Its guards for secrets, private paths and nested archives are the publisher's, and it does nothing for `--delete` |
| `hold` first, as the manual advised | The change lists fail instead of waiting, and a killed command leaves the hold |
| A lock in the leader's memory | Commits in flight pass it, so the command cannot tell when to read its base |
| A claim in the log (chosen) | The entry's position is the base generation, and no publish of its paths commits after it |

## Design

- **A claim only adds conflicts.** Every check of footprints stays, so an expired or lost claim costs an attempt and never a change. No new rejection exists, so publishers of 0.4.0 understand the outcome.
- **After two losses, and only of the compared paths.** A claim of the prefix at the first loss would serialize a whole archive whenever two change lists meet at one index file.
- **In order.** A claim waits for the earlier ones that overlap it. Granting one whenever no other overlaps would let narrow claims starve a wide one.
- **Blocked publishes wait at their origin, before they are opened.** 30 s of change lists are 600 publications, and a credential may have 256 open. One that meets a claim only at its commit conflicts, and soon has a claim of its own.
- **Removals, holds, takedowns and rollbacks pass claims,** because they can be urgent. A removal first waits for up to 15 s.
- **A claim without paths** only keeps the version that its command reads out of thinning. So a slow publish that conflicts with nothing delays nobody.
- **An upload of over 16 MiB releases the claim,** once. The attempt probably loses, but its blobs stay reserved, so the next one is short.
- It expires on the counter of elapsed time, 15 s after its last renewal. The renewals are a task of their own, because a scan blocks the command's thread.

## Busy archives

Claims had their own idea of a command's paths, and other commands passed them. Four changes make a claim hold.

| Problem | Change | Rejected |
|---|---|---|
| The claim was narrower (H702) or wider (B610) than the commit's footprint | `ClaimedPaths` comes from that footprint, with its uncompared paths | Claiming the siblings of an excluded archive, which misses new names |
| Expiries passed claims (H607), and took none (H701) | The leader gives way, and claims after a loss | Queueing its claim, which must then be renewed for minutes |
| Removals passed claims (H616) | They wait at their origin while the claim is young | Blocking them in the log, where an urgent one could wait 10 minutes |
| A scan outlasted its claim (H618) | The next attempt reuses the scan | A change list of the differences, which has other rules for deletions. A longer limit, for which the archive would stand still |

A reused scan is read again wherever the plan or another command changes a directory. Any change of the source there starts a whole scan: otherwise a new index could be published
without the files that it names, or an old file could undo a later publish. The site's changes are listed right after the scan, while the attempt's claim still keeps its base generation.

Cost, as the publisher's CPU seconds in three alternating runs (development builds, one origin, a load of about 100 on 32 cores):

| Command | 20,000 files, before | After | 200,000 files, before | After |
|---|---|---|---|---|
| First `publish` | 0.41 to 0.58 | 0.42 to 0.43 | 3.6 to 4.7 | 3.7 to 3.9 |
| `remove` of them all | 0.03 to 0.04 | 0.04 to 0.05 | 0.23 to 0.37 | 0.28 to 0.32 |
| `export` of one of them | 0.02 to 0.04 | 0.02 | 0.02 | 0.02 |

The waits are outside the log, so a removal that is in flight at the grant can still cost one attempt. A rollback that needs over 15 s still loses to continuous removals ([H1281](bugs/h1281-removals-starve-slow-rollback.md)).

[A review](short-publish-review.md) found four bugs in the waits.
