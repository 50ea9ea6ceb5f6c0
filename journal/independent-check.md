# Independent check of release 0.3.0

A model that had written none of the release's code compared the manual's guarantees with the histories and tests that check them, read the riskiest
changes, and recorded histories on separate machines. [verification.md](../docs/verification.md) has the list and the results.
It also wrote the fixes below, which nobody else has reviewed. The check of the previous release has [its own entry](independent-check-0.2.0.md).

## What it found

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

## Tried without a finding

Development builds, with overflow checks, of the code at about `b680e9f`.

| Question | Method |
|---|---|
| Can a client abort an origin through pushes? | About 17,000 responses to random pipelines with extreme ranges, listings, `OPTIONS` and corrupted bytes, for cold files at every size boundary, during 73 publishes |
| Can an edge abort a node through fills? | 4,269 segment requests and offers to an origin and an edge, with sizes, indexes and excerpts up to 2^64 - 1 |
| Does a running edge ignore takedowns after a restore? | A wrong guess: the list's version is a date, not a generation. The test stays |
| Does a mixed cluster keep format 2? | Four of six origins upgraded: no pack was written, and `hold` was refused. An origin and an edge went back to 0.2.0, all origins were killed, and all 3,720 files were served |
| Does its backup restore? | Onto six upgraded origins with two edges of 0.2.0, with exactly the files of that moment |

## On separate machines

The first run had only the power losses in turn and the two upgrades. The checker reported about 6,000 violations on each site. The cause was the set-up:
`bootstrap` ran on a copy of the credentials without `--first`, so it assumed an earlier cluster and put every path under the resume guard, as documented.
The checker does not model that, and also inferred later generations from those 412s. No range without a validator had got 206, and without the
412s to such ranges the five histories (1.47 million responses) had no violation. All sites were then created anew, with the same binaries, for the
full schedule and both upgrades again. Only those histories are in the manual. The slow downloads under power losses in turn are from the first run.

In the first upgrade with faults, 1 of 19,879 package downloads used up its retries, and in the second none. On the site with 3 origins 57 of 23,404 did, under a schedule
with five outages of the whole site. They were not traced to single faults. The last fix above has not run on separate machines.

Not covered there: backup and restore, lost or full disks, `recover`, membership changes, revocation, CA rotation, clock steps and `consensus.read_group_lease`.

## Tests whose expectation changed

| Test | Change | Verdict |
|---|---|---|
| `date_of_an_index_file_does_not_validate_the_listing_that_replaces_it` | Requires a later date, not just another | Stricter. Equal dates have a unit test |
| `a_5_gib_image_has_exact_lengths_offsets_and_bytes` | Reconnects for each response | As strict: the close is documented |
| `fast_client_has_every_queued_response_filled_while_the_first_one_waits` | Nine medium files replace a mix with large ones | Weaker: it no longer covers responses behind a large one. A [second test](pipelines.md#removing-the-4-s-and-the-early-tags) now does |
| `busy_archive_expires_only_its_own_generations_and_is_never_locked_out` | Replaces a test that expected a lockout | Stricter: the other archive's rollback is checked after generations did expire |
| `recovered_origins_are_not_ready_while_a_blob_has_one_copy` | A file size limit replaces `min_free_space`, which is capped at a tenth of the disk and stopped no copy | The check's own change. The test had passed by timing |
| Random trees, and the fixtures of earlier releases | A listing's `<head>` may change without a new date. Any change of a body now needs a new `ETag` | The check's own change |

## Mistakes in the check

- The local rehearsal used the credentials where `init` had written them, and so missed the need for `--first`.
- A rehearsal left a file at one of the recorder's paths, whose correct 412 the checker read as a later generation.
