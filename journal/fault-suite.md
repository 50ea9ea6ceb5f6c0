# Fault suite and history checker

## Problem

Each component's tests assert what its author expected, one fault at a time. Nothing compared what
clients received with what publishers were told while faults overlapped. The checker's rules were
written from the design and docs/, before reading the origin, edge or catalog code.

## Decisions

**No linearizability search.** A general checker searches over orders, and each write with an
unknown outcome doubles that search. Here about 15% of the write commands are killed. But
generations are numbered, and one publisher plans each generation's tree; its retries and racing
copies aim at the same number. Every response then has an interval of possible generations, and
taking the oldest that explains it is optimal. The cost: two publishers with different trees never
race for one path in this suite.

**One recording process.** The load generator's history has wall-clock times. Across machines, a
check would have to forgive tens of milliseconds, which is longer than a follower's usual lag. So
the publisher and all clients share a monotonic clock, and only the nodes are remote. That history
also lacks HEAD, 404, listings and dates, so the suite has its own client and reuses only the seeded
content.

**Clients that idle.** A closed-loop client blocks on a paused origin at once, with a request that
predates every later publish, so its answer can never be stale. A third of the clients therefore wait
up to 1.5 s before each request, also inside a pipeline, and all wait 20 s for an answer.

**Files that are uploaded once.** Publishing a whole tree uploads whatever the origins lack, which
would hide a lost blob. About a fifth of the writes add a file whose source is then deleted. The
final exports must have them.

**Faults without hooks.** A tmpfs per node, shrunk by a remount, gives a real ENOSPC. libfaketime
reads its offset from a file, so a running leader's clock can be stepped. A TCP proxy holds bytes
during a partition and delivers them late. It cannot drop packets, and tmpfs cannot lose unsynced
writes; the run on separate machines covers both.

**Sequence numbers.** A client cannot see them. Deriving MAC keys and trying numbers against each
captured tag would show no more than the client's own verification does, given edges that forward
every tag. So the rule is that no record fails verification. Tags that no client read are unchecked.

**Beside the scale test.** The recorder used to replace the whole site and to take every generation as its own.
With `--prefix`, each of its writes is conditional on the previous generation, so it can only become the next one.
When a command is rejected or killed and that generation exists, an export tells whose it is. A marker file would
not do, because `remove` and `rollback` cannot write one. Rollbacks reach back only to the other publisher's last
generation, so they change nothing outside the prefix. The scale test spaces the writes up to 5 s apart, since
a large publish that loses five comparisons in a row gives up.

**Two million responses.** The load generator's histories take about 700 bytes per request, too much to collect.
Few rules need another machine: repeated sessions need a 64-bit hash of each server random, and freshness and
atomicity need only each version's first response and last request. The earlier Python check ignored 304s, which
have no body to reveal their version; their entity tag does. Resumption after an edge's death is counted from the
kill to the first verified body byte, over all responses in progress, including those that never saw an error.

**Resuming a session.** A client can only offer an ID or a ticket that it was given, so an attempt would pass
without sending anything. The rule is that none is given. Offering another server's ticket is not tested.

## Can it fail?

Each defect is a patch in tools/faults/mutations, run once. The first three had CI's faults, then 26.
The last three shared one build and a run of 8 faults.

| Defect | Violations |
|---|---|
| Responses use the local state without a barrier | 652 of freshness |
| Sequence number 39 is used twice on some connections | 21 of sequence numbers |
| A restart drops the last 10 log entries | 1 of durability; the run ends there |
| Origins issue session tickets | 3,710 of fresh sessions |
| Revocation is ignored | 1,287 of revocation |
| `--delete-after` expires a minute early | 2 of durability, 42 of freshness |

With 28 kinds of fault the first three still fail, with 81, 29 and 1 violations; the first two shared a build.

## What it found

No run of the unmodified product had a wrong byte, a stale answer or a lost publish. That includes 112 faults
on clusters that mixed release 0.1.0 with a later build, and 60 s of `record` on ext4 while 2,348 files of the
running edges' caches were damaged, which cut none of 74,452 responses.

1. **A blob that stayed missing.** With five origins, after 85 faults, one origin logged "cannot repair
   blobs" for two minutes. It looked like data loss, but the blob's generations had expired. The loser
   of a publish race still reserved it, no other origin had it any more, and the audit kept reserved
   blobs in the missing set. The missing-blobs alert would have fired for a day. The audit now keeps
   only retained blobs there.
2. **A skewed origin locked nodes out.** Random faults missed this: their clock steps are powers of
   ten, 10⁷ s is 116 days, renewal starts after 122, and 10⁸ s is past expiry. Asking what lay between
   led to a directed test. An origin 200 days ahead renewed its own certificate into the future. An
   issuer more than a day ahead would do that to any node whose renewal is due. A renewed certificate
   must now be valid by a second clock before it replaces the old one.
3. **`--delete-after` trusts two wall clocks.** The publisher computes the expiry time and the leader compares it
   with its own clock. In a directed test, a leader four days ahead removed a path 2 s into a period of three days.
   A rollback restores a path's old expiry time too. The rule exempts periods that overlap a clock fault.
4. **An origin with a full disk refuses new files.** A run with only disk faults cut none of 52,167 responses, but
   had 19 refusals, each after 5 s: such an origin cannot store what was published since. The manual said only that
   it serves. It also logged up to 1,700 failed copies a second.

The results for release 0.1.0 were:

| Run | Faults | Responses checked | Confirmed writes | Violations |
|---|---|---|---|---|
| The four runs of `scripts/test-faults`, on one machine | 448 | 1,493,247 | 2,750 | 0 |
| `splitkey-faults record` on nine machines | 18 power losses, 7 of them of all origins; 10 partitions | 339,384 | 102 | 0 |
| `splitkey-faults record` beside the scale test | An edge twice, a region and the leader | 168,246 | 132 | 0 |
| The scale test's own clients | The same | 2,364,238 | 2 | 0 |

## Mistakes in the suite

- The first model of unsatisfiable ranges reported 64 violations. A 416 has no `Last-Modified`, so the model took
  a matching `If-Range` date for a failed one. The 416 now implies that date, which is checked like a stated one.
- The scale test's self-signed certificate was a CA certificate. OpenSSL clients accept that and rustls does not,
  so every digest-mode request failed in the first rehearsal.
- The publish under 10,000 transfers first used 1 MiB files. An origin tags 4 MiB ahead, so it had
  finished every response before the publish. An assertion on tagged bytes showed that; the files now
  have 5 MiB.
- The 10,000-transfer tests gave each download 8 retries, about 8 s. Once origins refused connections behind a tag backlog,
  that was a speed target: two cores admitted 1,000 a second of the 2,000 offered, and in one run 38 downloads used up their
  retries before the fault was injected. They now have 40, and the edge test requires exactly two responses per download,
  so that a retry cannot hide a second cut.
- An edge restarted with its clock three years ahead refused its "expired" credential, and the suite
  reported an outage. That exit is intended, and systemd retries. The suite now restarts a node after
  exactly that message.
- Killed processes left libfaketime's semaphores behind, named by process ID, and a later `faketime`
  with the same ID failed. The suite now preloads the library itself.

## Not examined

After a clock step into the future, `Last-Modified` stays there, since it must increase.

## Settings, redirects, takedowns and takeovers

359,000 responses under random faults had shown nothing, while directed tests lost confirmed settings and joined two files behind a redirect. The
suite drew neither. Now each version of the settings puts its number in a header field, so every response tests them, and moves a redirect.

`run --previous-binary SPLITKEY_0_2_0 --no-upgrade --faults 37 --edges 2 --clients 24` checks 50,585 responses of release 0.2.0. It finds 389 with
replaced settings, 121 resumed or validated copies of other content, and 4 of 4 long downloads cut by their origin's death.

- Delayed requests are a fault of several steps, because a random partition must begin in the few milliseconds between a command's choice of an
  origin and its proposal.
- The suite found two faults that we did not know. In 0.2.0, two racing `takedown --if-generation` commands both committed. And a listing that waited
  to be measured got the header fields of the worker's latest settings instead of its own: 6 cases in 109,000 responses.
- Without a shorter `tagging.outage_reserve`, the reserve covers the whole long file, and no takeover is needed.
- The checker first rejected two intended changes: settings advance a listing's date, and a moved redirect answers 412 itself.
- A pipeline of a cold file and a listing aborted origins. One run still passed, because a fault restarted that origin before its exit
  was noticed. A run now also fails on a panic in any log.

## Results of release 0.2.0

Release builds of commit `ab4ebaa`. Each row is one run, and none was repeated.

| Run | Origins | Faults | Responses checked | Confirmed writes | Violations |
|---|---|---|---|---|---|
| `run --faults 70 --clients 48`, seed 21 | 3 | Every kind twice | 206,888 | 695 | 0 |
| The same, seed 22 | 5 | The same | 308,511 | 1,073 | 0 |
| The same, seed 23 | 8 | The same | 333,103 | 975 | 0 |
| The same with `--regions`, seed 25 | 8 | The same | 336,504 | 1,081 | 0 |
| `record` for 235 s | 8 | 9 power losses, 6 partitions, 5 restarts in place | 160,564 | 147 | 0 |
| The same | 8 in regions | The same | 304,288 | 110 | 0 |
| The same | 3 | Those that hit its machines | 143,585 | 144 | 0 |
| `record` during an upgrade from 0.1.0 | 5 | A partition, and a power loss of all origins while two were upgraded | 143,715 | 153 | 0 |
| `record` after that upgrade | 5 | 2 power losses of all origins, a restart in place | 109,920 | 182 | 0 |

`run` used one machine with 32 cores. For `record`, each origin and edge of a site had its own virtual machine. The first three of those
sites had four locations, 30 to 70 ms apart. Power loss dropped unsynced writes, and hit single origins, a location, all origins and all edges.
Partitions cut off one origin, two origins, a location (once in one direction only) and half of the locations. Origin share afterwards was 1.1 to 1.2%.

The upgraded site had 1 GB of content from 0.1.0, and its five origins and three edges were restarted one by one. All 4,174 downloads of
`splitkey-load` completed meanwhile, with 399 failed requests that it retried. The catalog reached format 2 when the last origin returned. Each of 312 paths kept
its `ETag` and `Last-Modified`, which still gave 304 and 206, also after the tree was published again.

`trees` ran 1,000 steps with seed 7, and with seed 8 across an upgrade, without a violation.

Two changes to the edge's cache followed that commit. With both, at `08acd62`, three development-build runs on one machine (5 origins, 8 in regions,
and 3 mixed with release 0.1.0) had 105 faults, 180,693 responses and no violation.

## Random trees, as released in 0.3.0

`splitkey-faults trees` changes two archives of files, directories and symlinks, which may lead into the other archive. It publishes
them by prefix, often both at once, with modification times in the past and the future. It also rolls one back, takes content down, lifts
that and restarts the origin. After each step it requests 60 paths:

- Each returns what the kernel resolves it to in the source directory, unless that content is taken down.
- `Last-Modified` never decreases, and increases whenever the body changes, for listings too.
- A file that has ever had another body refuses a resumption without a validator.

## The whole suite on catalog format 7

Release builds without link-time optimization, 112 faults for each seed, on one machine that did other work.

| Commit; load average | Seeds | Result |
|---|---|---|
| fe21d6ab; 200 to 400, at the priority of the other work | 1 | No violation |
| | 2 | An origin never caught up ([H400](bugs/h400-snapshot-needs-damaged-page.md), fixed), and 99 requests got `no_quorum` during healthy restarts |
| | 3 | A restart in place was refused for lack of a quorum, and the suite timed out |
| | 4 | 146 requests got `no_quorum` during healthy restarts |
| 0049b6f7; 100 to 650, at a higher priority than the other work | 1, 2, 4 to 8, 10 to 12 | No violation |
| | 3 | 32 requests got `no_quorum` during healthy restarts, near the highest load |
| | 9 | 52 listings lacked a date ([B401](bugs/b401-slow-clock-withholds-date.md), fixed) |
| 26237184, with link-time optimization; about 350, at a higher priority | 1 to 6, 8 to 12 | No violation |
| | 7 | 231 responses lacked a date: B401 again, with one of four origins down |

The refusals are [H402](bugs/h402-starved-restart-refusals.md), since fixed. The last run checked 15.5 million responses.

Shorter runs followed both fixes, with development builds at the priority of the other work, at load averages of 200 to 1,150. All but the first were cut short
in the same minute, when work with a higher priority left them no CPU time for over 120 s. So was a run of a build without the fixes.

| Arguments | Faults | Responses | Violations before that |
|---|---|---|---|
| `--seed 481 --origins 4`: clock steps, kills, pauses and suspensions | 80 | 14,129 | None, but none without the fixes either |
| `--seed 484 --origins 4`: clock steps and kills | 62 | 9,562 | None; 109 missing dates in 74 faults without the fixes |
| `--seed 482 --origins 8 --regions --concentrate-load` | 34 | 174,736 | None |
| `--seed 483 --origins 5`: restarts in place, partitions, delays and slow syncs | 15 | 201,908 | 12 requests failed during healthy restarts ([H480](bugs/h480-starved-restart-loses-requests.md), open) |
