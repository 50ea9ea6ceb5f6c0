# Independent checks of release 0.3.0

Twice, a model that had written none of the release's code compared the manual's guarantees with the histories and tests that check them, read the riskiest
changes, and recorded histories on separate machines. [verification.md](../docs/verification.md) has the list and the latest results.
Each also wrote its fixes below, which nobody else has reviewed. The check of the previous release has [its own entry](independent-check-0.2.0.md).

## Second check, of `ecc0806`

It read the changes to the product and its tests after `641a6ea`, except for renames and moves. It did not read those to the benchmarks.

### What it found

All by reading. The histories found nothing.

| Fault | Evidence | Fix |
|---|---|---|
| A request for 0 bytes of padding made its task loop without yielding. Any edge could occupy a peer's fill threads for ever | The test hung | The response is empty |
| A peer's error message could have 266 kB and line breaks, and reached the log. Forwarded, it could exceed the frame limit and close the next edge's connection | The test's connection closed | One line of at most 1,024 bytes |
| No limit counted cancellations on a fill connection | Reading; the test came with the fix | No more of them than requests |
| After a failed `O_DIRECT` write, the unaligned write that clears the pack's slots would fail too | Reading only | By the author: the flag is cleared first |
| Each `FillHint` could move 4 MiB in the queue of a link that is not read | Reading only | By the author: at most 10 such moves until the queue empties |

12,000 fill requests with sizes, indexes and offsets up to 2^64 - 1, every purpose, repeated IDs and cancellations caused no panic in an origin or an edge with overflow checks,
and left no busy thread. The final release build passed them too. Malformed frames from a server were only reasoned about.

Seen and left:

- **Silent holders cost seconds.** With both edges of one region paused, the slowest cold file in another took 6.1 s, on both sites. Edges avoided the first holder after
  about 3 s and the second after about 6 s. On one site they also avoided healthy peers of their own region, probably because those were waiting for the holders. The manual allows 8 s.
  The cause was not traced; one guess is that each expired wait raises the estimate of the round trip, and so the next wait.
- An origin frees a transfer's permit when its last frame is queued, not when it is in the socket. An edge that reads nothing can hold about 1 MiB on each of its 64 connections.
- A fill connection has no timeout for a handler, as HTTP/2 had. The requester's timeout and the limit of 4,096 open requests bound it.
- A client whose edge loses power after acknowledging the request waits for its own timeout, 30 s here.
- Each upgrade makes the 0.2.0 process log `control connection refused` once, for a request that it does not know.

### On separate machines

The first check's schedule had existed only as commands. It is now `scripts/scale verify`, with directed steps written from the changes: holders that are silent, empty, or dead after a
restart of all origins; a corpus that is replaced every 10 s, so that power losses hit fills and pack writes; and fill connections of a revoked edge. Edges discarded 54 cached segments and served no wrong byte.
A rehearsal on 15 machines with an earlier build had no violation either. The two runs used about 4 and 25 core-hours.

The script reported that three edges had exited by themselves. It had read `/proc/PID/cmdline` just after starting them, when that is still empty (35 of 100 times in a local test).
Their logs show the start and no error, and the two on a site with a load history served requests until the next power loss. That power loss also erased the script's count of failures.
Both mistakes were fixed after the run, and the fixed script has not run on separate machines.

### Tests whose expectation changed

| Test | Change | Verdict |
|---|---|---|
| `stalled_and_aborted_downloads_get_only_their_share_of_outage_reserves` | Moved to the virtual clock | Stricter on the tagged length. Weaker otherwise: it no longer bounds a real process's memory, or runs honest clients during the flood |
| `short_and_multipart_ranges_of_an_image_survive_a_crash_of_each_origin_in_turn` | Compares with the seeded content, and runs its reference downloads last | Stricter on bytes. Weaker on descriptors: it no longer waits for those of the reference downloads, which failed in [1 of 800 runs](takeover.md#descriptors-that-outlived-their-download) with paused origins. The manual promises only the idle timeout |
| `small_segment_stays_in_memory_only_once_it_is_popular` | Replaced, with its policy | As strict: the size is exact |
| `content_that_the_disk_cannot_keep_stays_in_memory` | Allows no second fill | Stricter |
| `segment_is_read_at_once_from_the_page_cache_and_without_a_fill_from_disk` | Reads the pack first | As strict: writes now bypass the page cache |
| `pushed_blobs_leave_three_origins_once_for_all_edges_and_across_restarts` | Deletes the saved holders before each restart | As strict: they must still come from the peers |
| Peer fill and key isolation | Mocks and the recording proxy speak the fill protocol | As strict |
| The fault injector | Truncates a file where a full disk refuses a write into a hole | As strict: it still corrupts, with the same random draws. The first run of seed 6 had ended at that write, after 75 faults, which counts as a violation of Recovery. It had no other |

## First check, of `751cf72`

### What it found

Each has a test that failed before the fix.

| Fault | Found by | Fix |
|---|---|---|
| An audit took `EIO` or `ENOENT` on a pack's table for an empty pack, and deleted the file once the device answered again. A single origin would lose the content | Reading. The test uses `ENOENT` | The pack leaves the index, and its file stays for the next start. So a takedown cannot reach into a pack whose table never becomes readable |
| After a handover, the old process could clear table entries that its successor had read as live | Reading | It changes no pack |
| A backup had packs, so the next backup punched holes into a snapshot made with `cp -al` | Reading | Backups hold only files that never change. The cost in time was not measured |
| Listings got new markup under the same strong `ETag` | `trees --previous-binary`, seed 32 | The tag has the markup's version. The date stays, as the entries do |
| `origins remove` of a learner made no blob check, though just after a recovery it may hold the only copy | A review of the recovery | Every removal makes the check. A learner that does not answer is still removed |
| A restart in place during a publish failed and left the origin down: both processes removed the same staged file. Release 0.2.0 has the same code | The upgrade on separate machines, in 1 of 22 upgrades of origins | `ENOENT` is ignored there |

The fault suite never wrote a pack, because no publish had 32 small files. Now 30% of its publishes of the whole tree do.

Seen and left:

- `record --prefix` raises a false alarm if another publisher commits to a disjoint prefix, because `--if-generation` then does not fail.
  `scripts/scale republish` is such a publisher.
- With over 100,000 files lost on every origin, no origin can list them, so none becomes ready after a recovery until they are published again. Read, not run.
- `backup` recognizes a site that was created anew only by its lower generation.
- `recover` always warns that copies may be missing; it does not count them.

### Tried without a finding

Development builds, with overflow checks, of the code at about `b680e9f`.

| Question | Method |
|---|---|
| Can a client abort an origin through pushes? | About 17,000 responses to random pipelines with extreme ranges, listings, `OPTIONS` and corrupted bytes, for cold files at every size boundary, during 73 publishes |
| Can an edge abort a node through fills? | 4,269 segment requests and offers to an origin and an edge, with sizes, indexes and excerpts up to 2^64 - 1 |
| Does a running edge ignore takedowns after a restore? | A wrong guess: the list's version is a date, not a generation. The test stays |
| Does a mixed cluster keep format 2? | Four of six origins upgraded: no pack was written, and `hold` was refused. An origin and an edge went back to 0.2.0, all origins were killed, and all 3,720 files were served |
| Does its backup restore? | Onto six upgraded origins with two edges of 0.2.0, with exactly the files of that moment |

### On separate machines

The first run had only the power losses in turn and the two upgrades. The checker reported about 6,000 violations on each site. The cause was the set-up:
`bootstrap` ran on a copy of the credentials without `--first`, so it assumed an earlier cluster and put every path under the resume guard, as documented.
The checker does not model that, and also inferred later generations from those 412s. No range without a validator had got 206, and without the
412s to such ranges the five histories (1.47 million responses) had no violation. All sites were then created anew, with the same binaries, for the
full schedule and both upgrades again. Its five histories had no violation: 189,865 responses with 8 origins, 223,971 with 8 in regions, 139,611 with 3, and 395,695 and 406,545 in the upgrades.
In the first run, all 48 downloads of 700 MB at 4.5 MB/s completed on their first connection while each origin lost power in turn, with a longest stall of 1.04 s.

In the first upgrade with faults, 1 of 19,879 package downloads used up its retries, and in the second none. On the site with 3 origins 57 of 23,404 did, under a schedule
with five outages of the whole site. They were not traced to single faults. The last fix above has not run on separate machines.

Not covered there: backup and restore, lost or full disks, `recover`, membership changes, revocation, CA rotation, clock steps and `consensus.read_group_lease`.

### Tests whose expectation changed

| Test | Change | Verdict |
|---|---|---|
| `date_of_an_index_file_does_not_validate_the_listing_that_replaces_it` | Requires a later date, not just another | Stricter. Equal dates have a unit test |
| `a_5_gib_image_has_exact_lengths_offsets_and_bytes` | Reconnects for each response | As strict: the close is documented |
| `fast_client_has_every_queued_response_filled_while_the_first_one_waits` | Nine medium files replace a mix with large ones | Weaker: it no longer covers responses behind a large one. A [second test](pipelines.md#removing-the-4-s-and-the-early-tags) now does |
| `busy_archive_expires_only_its_own_generations_and_is_never_locked_out` | Replaces a test that expected a lockout | Stricter: the other archive's rollback is checked after generations did expire |
| `recovered_origins_are_not_ready_while_a_blob_has_one_copy` | A file size limit replaces `min_free_space`, which is capped at a tenth of the disk and stopped no copy | The check's own change. The test had passed by timing |
| Random trees, and the fixtures of earlier releases | A listing's `<head>` may change without a new date. Any change of a body now needs a new `ETag` | The check's own change |

### Mistakes in the check

- The local rehearsal used the credentials where `init` had written them, and so missed the need for `--first`.
- A rehearsal left a file at one of the recorder's paths, whose correct 412 the checker read as a later generation.
