# Review of 0.5.0 against its libraries' documentation

A model that wrote none of the code read what is new since 0.4.0 against the sources and documentation of its libraries, and tried each suspicion on real processes.
It found no wrong answer and no leak. It found [L545](bugs/l545-bucket-listing-ends-early.md) in the publishing of a bucket, and in backups [L540](bugs/l540-catalog-only-backup-replaces-unproven-catalog.md), [B541](bugs/b541-read-only-backup-needs-log-files.md),
[B542](bugs/b542-refused-verification-leaves-page-store.md), [B543](bugs/b543-preserved-catalog-is-not-verified.md) and, open, [B544](bugs/b544-backup-needs-shared-mappings.md).
It opened the sources of `object_store`, AEGIS's and SQLite's build scripts, and S3's page on ListObjectsV2. For the rest of S3, SQLite and Linux it relied on what it knew.

## SQLite 3.55

| Assumption | Check | Result |
|---|---|---|
| A commit is durable | Read | Each writer sets `synchronous = FULL`, and syncs both directories. A failed checkpoint leaves the log |
| Closing any descriptor of a file ends the process's POSIX locks | Read | `Storage::open` and the backup's copy of hard links open these files, but only before the first connection. The directory's lock is `flock` |
| No connection crosses a `fork` | Read | A successor is a new program |
| `EIO` of a read can arrive as "malformed" | Read | A start retries every error of the page store. Later it only starts a new store, and every record is checked against its hash |
| A statement's journal can spill to a temporary directory | `strace` of an origin through six publishes of 15,000 paths and a collection | No such file. Not excluded for larger trees; the unit has a private `/tmp` |
| WAL mode needs two more files, and a shared mapping | sshfs with and without `direct_io`; read-only mounts without each file | B541 and B544 |
| Write errors that arrive late | 25 backups to sshfs, whose server's disk was full for a moment early in each run, and for good in the last 12 | Each left a backup that restores. Few of the moments can have met SQLite's writes |

A backup of 20,000 paths to sshfs on the same machine took 2 to 18 s under load, since each run reads every page singly. A distant file system was not tried.

## `object_store` 0.14.3

| Assumption | Check | Result |
|---|---|---|
| No metadata address is contacted unless configured | Read; a mock as that endpoint, with absent, empty and non-UTF-8 keys | A key ID always selects the static provider. The mock got no request |
| Bad settings cause no panic | 18 combinations of endpoint, region, key and token, in `publish` | Exit code 1, and no secret in the message. Without the system's CAs even an `http://` endpoint is refused |
| Keys survive XML and URLs | 26 names with spaces at either end, `+%?#&<`, combining marks and Unicode's line separators, empty and not | 25 are served. The one with a backslash is not, presumably because SeaweedFS turns that into a slash |
| Retries are harmless | Read | A key is written with one content, and a deletion is idempotent. A late write of the marker is corrected within 10 s |
| A listing is complete | A mock that omits the continuation token, or sends an error with status 200 | No: L545. Collection then only misses orphans, and the scrub asks for each object |
| An `ETag` changes with the content | Read | The hash cache relies on it within one second. A store without `ETag`s needs `--checksum` |
| Multipart limits; versioned buckets | Read | No multipart upload is used, and the manual has the rule for versions |

No request went to Amazon's service, and instance credentials were not run.

## Other libraries and system calls

These were only read, and nothing was found.

- **The allocator.** A block's class follows from its layout on every thread. Unlike mimalloc, the cache trusts the size that `dealloc` gets, as `GlobalAlloc` allows. The cost of the purge delay is still unmeasured.
- **AEGIS.** The crate selects its implementation at run time, and builds with `-mtune=native` but no `-march`. Nonces are counters, with one sealer for each key and parity.
- **`cachestat`.** Any error counts as "cached", which is the earlier behaviour. Where it reports no pages, reads only move to a blocking thread. The units have no system call filter.
- **`MADV_COLLAPSE`, `MADV_DONTNEED`, `TCP_RTO_MAX_MS` and the pins' OFD locks** have valid ranges and arguments, and their failures are harmless or conservative.

## X25519

`limb_bounds.rs` compiles the kernels' own source with an interval in place of each lane, and runs both ladders and the batch's inversion. It fails if a sum or difference can wrap, if a factor can
exceed 52 bits, if half of a product is dropped, or if the final value can reach twice the prime. It passes, so these bounds hold for every scalar and point.

| Defect added to the kernels | Result of the proof |
|---|---|
| One pass of carries omitted | A factor exceeds 52 bits |
| Subtraction from 128 times the prime instead of 1,024 | Underflow. With 256 it still passes, so the margin is a factor of four |
| The same from 8,192 times | Overflow |
| A constant of 2^48 for the curve | Half of a product is dropped |

- All 518 vectors of Wycheproof's `x25519_test.json` pass in the single ladder, in each of the eight lanes, and in AWS-LC. So does RFC 7748's iteration to one million. These were run once, and are not in the repository.
- The proof does not cover the single ladder's scalar inversion, which was read against the algorithm, nor that the formulas are right, which the comparisons show.

## ECDSA

- **Nonces** are an HMAC, under a key derived from the private one, of the message's hash and fresh bytes, with rejection instead of reduction. Nothing is precomputed, so a restart in place or a copied snapshot cannot repeat one for another message.
- **Additions** are complete. 28,058 nonces next to 0, the order, its half, powers of two and the lanes' borders, with keys 1 and -1 and extreme hashes, agree with OpenSSL's integers.
- **Bounds** were checked on paper only: `reduce` gets at most 15 products of the 16 that it allows. Intervals cannot follow its quotient.
- **Time.** In the release build with LTO, the branches of all kernels depend only on counters, the modulus and the rejection. Only the table's construction has masked loads. No timing test was repeated.
- A signature is not verified before it is sent. A computing fault gives a wrong signature under a nonce that is never used again.

## Changes that had no second reader

| Change | Verdict |
|---|---|
| B404's reservation | Safe by reading: its ID is never committed, and `Abort` still decides the exit code. If it conflicts or times out, it stays until it expires, like a killed publisher's. It delays a failure by up to 3 s |
| Takedown polls | Safe by reading: 0.4.0 has the route, a missing one still leads to the whole list, and no reply is too large to succeed later |
| H262's setup | As strict. The assertions are unchanged, the origin under test still scrubs each second, and the case still requires that it replaces its catalog |
| The `no-prepare` mutation | As strict for publishes in several requests: found in four of four runs, and not in one run without the declining. So a short run of the suite's own mix can miss that defect. No mutation reaches a small publish. One that skips the acknowledgements in `open_change` was found in only three of four runs, and was not added |

## Suspicions of earlier reviews

| From | Suspicion | Outcome |
|---|---|---|
| [T433](bugs/t433-review-of-index-and-backups.md) | Page stores of refused runs; pages of a preserved catalog | Confirmed: B542 and B543 |
| | A diverted lookup gives a 200 that is cut; a fill has no fallback to a stalled disk | True by design, and not run. Each needs a stalled disk and the loss of every other copy, and no client takes a cut for a file |
| | Uploads of a short publication wait for the cursor | Delays only the deletion of garbage. Not run |
| [Small publishes](short-publish-review.md) | A wait for a claim ignores `--timeout` | As documented: that limits failures, and a claim blocks for 10 minutes at most |
| | Empty claims, a second admission, a flapping near origin | Each costs an attempt or a reconnection, and changes no outcome. Not run |
| [Fleets](fleet-review.md) | Late tags let 0.1 s of slow tasks lower the capacity | True by reading, for 20 s. It moves the same estimate earlier than 5 busy seconds would. Not run |
| | Later news of a drain; two silent forwarders; a fill queue's shares | Delays only, and not run |
| [Keys](keys-review.md) | Limb bounds, and `tls.vectorized_ecdsa` | See above |

## Second test of the last fixes

Development builds on a busy machine, one run each. None found a bug.

| Change | Test | Result |
|---|---|---|
| H301 | One and three origins at 88% of their connections. Readers of 20 kB to 30 MB that pause for up to 36 s, a head in two parts, curl, and 750 requests timed near the 1 s timeout | No cut. 80 of those requests, and some that were pipelined behind an unread response, met an orderly close |
| H390, B391, H392 | A rolling upgrade from 0.4.0 under load, with both releases' `status` at each step; ranges while random parts of the edges' page cache are dropped; each origin paused | 7,130 responses, all right. A pause closed only reused connections. No disk hung and no packet was lost |
| H402 | Five origins. The leader reaches one follower, or none of its replies arrive, with a write in flight; or it pauses | A publish at the others took 0.5 to 1.1 s (before: 0.5 to 0.7), and 1.7 to 3.3 s with the timeout at 2 s. Every answer was fresh |
| B401 | One of three origins is dead, and the leader's or the follower's clock is 2 hours slow or a day fast; 60 publishes | No date was missing or reused, and none followed the fast clock |
| Earlier snapshots | 1,219 publishes through 13 crashes and restarts of one or all origins | All 36,570 paths export right from each. The snapshot reached 6 MB, so the new threshold barely applied |
| H460 | Read only | A free read follows a paid one within 6 s |

B5's changed case is as strict: its client now keeps every connection, so all count against the share.

## Third test, of the last commits

"Old" is commit 26237184. The machine was busy throughout.

**Two cases that failed on a starved machine.** The development builds ran on four or eight cores beside busy loops.

| Case | Runs | Old | New |
|---|---|---|---|
| B1 `--long`: runs in which a kept-alive connection closed; closes | Alternately, without loops | 0 of 2 | 0 of 2 |
| | Alternately, with loops | 4 of 4; 14 | 4 of 4; 54 |
| | Both at once, with loops | 9 of 13; 54 | 9 of 13; 81 |
| B6: runs with a refusal | With CPU priority | 0 of 3 | 0 of 3 |
| | Without it or loops | 1 of 2 | 1 of 2 |
| | With loops | 3 of 3, and two without a verdict | 6 of 6 |

So neither failure became more likely. The new build may close more connections, which would fit its earlier pings; 30 of its 81 followed one `no_quorum`. In most runs the closes equalled the verdicts of a slow origin, and
`Connection: close` announced many. B1's client was wrong to take one for an error. Starved origins of both builds also sent up to 2.4 copies, against that case's limit of 1.5.
B6 is unchanged: it needs enough CPU time to measure each client's rate as the burst arrives.

| Change | Check | Result |
|---|---|---|
| Summary of the snapshot file | Read | `saved_manifests` pins the file's pages and their store, as before. A state can now be freed on the consensus thread, if a large publication ends during a save. In six publishes of a million paths, three with a slow `fsync`, that thread never ran for over 2 ms at once |
| | Three origins with a cache of 64 KiB; publishes of 6,000 paths during kills, restarts and erased disks | No wrong answer in 36 rounds with 21 page collections, on a development build with H560's fix. In earlier runs, the final reads found H560, which the old build has too: pipelined requests hung with a cache of 256 KiB or less |
| Election timeout and heartbeats | Read | openraft only counts a heartbeat that outlasts its interval, and still uses the reply. The transport ignores openraft's timeouts |
| | 3 and 8 origins at 180 and 300 ms, and 5 at 240 ms; 15 s idle and 30 s of publishes; one run each, without jitter | No election and no failed request. A publish took 0.9 to 2.8 s, and 3.2 to 6.1 s after the leader's death. Old: 0.9 to 2.8 s, and 3.2 to 6.1 s |
| H511 | Read only | Only a peer with an origin's certificate is exempt. Edges keep the limit of 20 |
| B470 | Read only | It sends the same credit sooner, once for each connection |
| H460 | Read only | A charge ends with its fetch, so each fetch is still paid once. A refused request records none |
| The `lost-publish` mutation | Read; the patch applies; not run | As strict: the same ten entries under the same condition |
| `tag_load`'s test | Read only | Its precondition is stricter, and its assertions are unchanged. It now tolerates 59 refusals of a takeover |
