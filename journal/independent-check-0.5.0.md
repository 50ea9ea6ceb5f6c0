# Independent check of release 0.5.0

A model that wrote none of the release's code listed the promises of the brief and of the manual, and compared records of requests and commands with them.
The earlier checks had left out clock faults, hostile edges, overload and upgrades, and ran with `concentrate_load = false`.
[verification.md](../docs/verification.md) has the commands and the final results.

## Method

`splitkey-faults` has one publisher and one tree, so it cannot show nested archives, change lists, rules or exports. `tests/promises` has a second
recorder and checker, in Python, in which each archive, the rules and the blocks are registers with one writer each. A read must equal a version
that was not yet superseded by a confirmed one at its start, and must not be older than an earlier read. Concurrent writers of one prefix are checked separately,
by replaying their commands in the order of their generations.

Five planted defects were all reported, each in a run of 12 s:

| Defect | Violations |
|---|---|
| A write counts as confirmed 0.3 s before its command | 864 of freshness |
| The index is committed a second before the other files | 495 of atomicity, 5 of integrity |
| A flipped bit in 1% of the larger bodies | 7 of integrity |
| `resume_guard = "0s"` | 321 of the resume guard |
| An edge is killed in a run without faults | 66 of continuity |

## The promises

*Suite* is `splitkey-faults`, in `scripts/test-faults`, `scripts/test-schedules` and three further combinations. The other names are scenarios of `scripts/test-promises`.
*Not checked* means that only the authors' tests cover it.

### The brief

| Promise | Checked by |
|---|---|
| P1: a client accepts no byte of another version; tampered or replayed records end the connection | Suite; `faults`, in which one of four edges applies eight kinds of tampering to clients and peers |
| P2: no edge holds the long-term key or an authentication key | Not checked: no record shows it. The test `faulty_edge` searches an edge's memory |
| P3: a response that starts after a confirmation has the new version, also as 206, 304, 404, `HEAD` or a listing | Suite; `faults` and the upgrades, in all three modes |
| P4: only a verified final record completes a download; a retry has a fresh session | Suite. `faults` compares the accepted part of each cut response |
| P5: origins send under 5% with healthy edges, and refuse excess requests | Suite; `faults`, with three of four edges dead and the fourth cold at 600 MB/s of demand |
| Failover reuses no key or sequence number | Suite |
| 200,000 downloads; a publish under 50,000 transfers; the fleet's size | Not checked; see the scale test |

### Since release 0.3.0

| Promise | Checked by |
|---|---|
| A publish is atomic and durable; a failed or killed one undoes no later one | Suite; `faults`; `archives` |
| Dates increase; the resume guard; settings and redirects | Suite, with its random trees. `faults` resumes and revalidates by date, also after a restore, when dates are withheld |
| Immutable prefixes, holds, `--delete-after` | Suite for the first and last. The upgrades check that all three survive |
| Private files and secrets are not published | `change-lists` compares lists with full scans, and so cannot find a fault that both have. `controls` has one secret |
| The deletion guard; limits on paths and open publishes | Not checked |
| A takedown withdraws content, and erases it from origins and edges | Suite; `faults` and the upgrades search every disk and object, allowing 60 s |
| Retained generations export exactly; no audit deletes a retained file | Suite; `archives`; `faults` |
| Any node may be killed; a minority of the disks may be old, empty or corrupt; all origins may lose power | Suite; `faults` |
| Regions keep freshness, and a silent one stops publishing | Suite; `faults`; `archives` |
| `recover --accept-data-loss`, divergence, `declare-stopped`, leases | Not checked |
| Clock steps of a minority give no wrong answer | Suite; `faults`, with steps of 30 s to 40 days |
| The uplink cap holds; a 503 has `Retry-After` | Suite; `faults` |
| Fair shares; the passthrough budget; the tag reserve's sizes | Not checked |
| A restart in place loses no download; a long download outlives its origin | Suite; the upgrades |
| Corrupt and lost caches cut no response | Suite |
| `get` and `proxy` release only verified bytes | Suite; `faults` for `proxy` |
| A revoked edge serves nothing; a publisher changes only its prefixes | Suite; `controls` |
| Renewal, CA rotation, reloads | Not checked |
| A backup holds one moment, and restores exactly, with new dates and the guard | `scripts/test-schedules`; the upgrades |
| `status` reports each problem; `doctor`; logs; the invoice bound; DNS; real clients; error statuses | Not checked, except that `status` shows no problem after an upgrade |

### New in this release

| Promise | Checked by |
|---|---|
| A 0.4.0 site upgrades in any order without a failed request | `edges-first` and `origins-first`, with and without regions; suite |
| Data and backups of every release open | `direct-upgrades`, and both upgrades for 0.4.0. Releases 0.1.0 and 0.2.0 have no `backup` |
| A restore with 0.4.0 downgrades a site, which can be upgraded again | Once, by hand. So was the return of upgraded nodes to 0.4.0 before the format is raised |
| `store move` runs beside requests and publishes, in both directions | Both upgrades; `origins-first` keeps one edge at 0.4.0 |
| A failing bucket causes only refusals; its collection deletes nothing that is needed | Suite, also with regions; `faults` and `archives`, with no deletion delay |
| A takedown leaves the bucket and the caches | `faults`; by hand also after a move to disks, and after a second move to the bucket |
| A catalog-only backup restores | `faults --restored` |
| A rehearsal deletes nothing | Suite |
| Edges follow only their cluster | Only that they follow a restored one |
| Commands on nested archives are serializable; thinning keeps what `history` lists | `archives`. How far back a history reaches is not checked |
| Claims let every command make progress | `archives` has up to four at once, and none exited with 3 |
| A change list has the effect of a full publish | `change-lists`, with rsync's output for modes, hard links, renames and changes of type; `faults` |
| `export --update` equals a generation, and rsync notices each change | `change-lists`; `faults` |
| `publish s3://` | `controls` |
| Rules apply from the next request, and blocks within a second | `faults` and the upgrades, which allow 2 s for a block |
| Quotas survive restarts; rates; `stats` is exact | `controls` |
| A join token works for one key, and ends with a new invitation or a revocation | `controls` |
| Responses on kept-alive connections outlive their origin | Suite; `faults` |
| Damaged or slow catalog pages give no wrong answer | Suite, also with a bucket and with concentration |
| Slow origins and edges are avoided | Only that the suite finds no wrong answer under them |
| Drains and weights, extra disks, `overflow_redirect`, `plain_http`, the shared proxy, `trace` | Not checked |

## Findings

One random change list left stale content (W512). No other record had a wrong byte, a stale response or a lost write. X510 and L540 were found by reading, and H511 in the logs.

| Finding | Outcome |
|---|---|
| A list of several rsync runs misses the other hard links of a changed file whose listed link is gone | [W512](bugs/w512-removed-link-hides-change.md), fixed |
| After a restore to disks, no takedown deletes the former objects of the bucket | [X510](bugs/x510-restore-forgets-bucket.md): `restore` and the manual now say so |
| `backup --catalog-only` replaced a catalog that a full backup would have kept | Fixed as L540 |
| Twenty cancelled reads closed the connection between two origins | [H511](bugs/h511-cancelled-reads-close-connection.md), fixed. Nobody else has reviewed the fix |
| The upgrade's first step took a backup that the next scheduled run converts, after which 0.4.0 cannot restore it | The step names a directory of its own |
| 13 requests got `no_quorum` during healthy restarts of four origins in regions, at a load average of about 250 (seed 111, commit 26237184) | [H402](bugs/h402-starved-restart-refusals.md), which had been seen only with five or more. On 44326c6a the same arguments had no violation, but at a load average of about 100 and with a higher priority |
| With a publisher's credential, `rules`, `block`, `store move` and `edges` retry for 20 s, and their message starts with "no origin has a quorum" | Left: its end names the role |
| `store.deletion_delay` follows the wall clocks of a majority, unlike the other durations | Read, not run; the manual now says so |

An upgrade of three origins with 2 million paths and 440 generations, under the workload, failed none of 21,005 requests. Each origin's `restart` took 10 to 15 s
at a load average of about 230, and its memory grew from 0.8 to 1.1 GiB. No larger catalog was upgraded.

Reading covered the bucket's collection and moves, backup and restore, the migration to format 7, change lists, `export --update`, rollback, small publishes, claims,
regional barriers for open changes, rules, blocks and join tokens. It did not cover the page store, the blob index, the edge or the cryptography.

## Runs before the final one

Other work had a higher priority, and the load average was 100 to 500. No run had a wrong or stale response.

| Commit | Run | Result |
|---|---|---|
| 26237184 | `scripts/test-schedules`: `origins-first`; `faults` and `edges-first` with regions | No violation in 703,306, 438,997 and 731,978 responses |
| | `faults` without regions | No violation in 407,799 responses. But after the restore, one download of the comparison got 503, at a load average of about 490. Its reason was not recorded; see H511 |
| | Five `faults` runs, three upgrades, `direct-upgrades`, `change-lists`, two of `archives`, `controls`, and the suite with an upgrade in regions | Passed, or failed by mistakes of the check |
| f26d6d74, development build | `origins-first` | Six connections or responses were cut, and a `restart` was refused after an origin had not answered for 5 s, at a load average of up to 490 |
| | Three `faults` runs, one of `archives`, the suite with a small catalog cache | Passed, except that in one the hostile edge applied only six of its eight faults |
| 57bbffdb | `edges-first` with regions | Two requests got `no_quorum` while every origin still ran 0.4.0, with round trips of 380 ms on loopback |
| | `origins-first` with regions, `archives` with a bucket, `controls` | Passed |
| | `faults` with a bucket in regions | Did not start: SeaweedFS did not answer within 1.5 s |

The other runs of those three attempts were stopped for lack of memory or CPU time. The final run had the priority of the other work, and other seeds.
Its `splitkey-faulty-edge` was a development build of f26d6d74.

## Mistakes in the check

- The hostile edge states its own address for every client, so it evaded blocks, as the manual says it can. That client now uses the honest edges.
- `enroll` contacts no origin, so it could not show that a revocation had survived; `status` does.
- The workload's small files make `status` warn of the origins' share. The check ignores that warning, and measures the share with a file of 4 MiB.
- It waited for `/ready` of an origin whose clock it had set 40 days back, before the certificates' validity. It now waits before the step.
- It stopped the hostile edge after a fixed number of faults, and now waits until that has applied each kind.
- With an image of 140 MiB, an upgrade took 7 GB of memory. It now has 40 MiB, and lowers `tagging.min_takeover_size` to match.
