# The round trips of a small publish

## Problem

With eight origins in four regions, a publish of two 2 kB files took 1.1 s from the leader's region and 1.9 s from the farthest, so the p99 was above the target of 2 s on an idle machine.
The sum of the round trips explains both. For a leader whose majority is 90 ms away, and a publisher and a read group that are 180 ms away:

| Step | Before, ms | Now |
|---|---|---|
| The base generation's read barrier | 180 | 180 |
| Counting the copies of the published files | 180 | None if every file of a small source changes, because the commit counts those |
| To the leader and back | 2 × 180 | 180 |
| `BeginStaged` | 90 | Beside the `Prepare` |
| Upload. Each voter is asked to pull, asks who has the blob, and pulls | 540 | Pushed beside the acknowledgements |
| Counting the copies again, and the clocks | 180 | The push's replies are the count |
| `Prepare`, 20 ms to apply it, the acknowledgements, `Commit` | 380 | 380 |
| Sum | 1,910 | 740 |

The last row is the floor of [regional barriers](regional-barriers.md): a group may acknowledge only a committed `Prepare`, and the commit must follow. The first is needed before a comparison. So 740 ms is this protocol's floor.

## Options

| Option | From the farthest region, by the same sum |
|---|---|
| One request, run by the publisher's own origin, with pushed content | 1,190 |
| Run by the leader, step by step | 920 to 1,010 |
| Also the `Prepare` beside `Begin` and the push (chosen) | 740 |
| The content in the log entry | No gain over that, and logs and snapshots would hold files that a takedown must erase |

## Design

- **The leader applies `BeginStaged` to a copy of its state** to learn the paths for the `Prepare`. If the real draft changes others, the log skips the commit, as it always did, and an ordinary one follows. The log's protocol and its models are unchanged.
- **The push follows the reservation,** so no audit can delete what it stores.
- **It is sent once.** After any failure the publisher continues with the separate requests under the same ID, so full disks, buckets and lost blobs keep one implementation and their messages.
- **An `Abort` can now precede its `Begin`.** A publisher that had reported "nothing was changed" could then be committed by its delayed request. So the catalog remembers 1,024 aborted IDs and a floor below them,
  and both commands of a small publish require that theirs is not among them. A review on paper found that guarding only the commit lets a late `Begin` reopen the publication for a delayed separate `Commit`.

## Measurements

`bench-publish-rate 1 --duration 20s --baseline 7s` on 32 idle cores, without link-time optimization, alternately. The leader was in region 1, whose majority is 60 ms away.

| Three runs each | Before | After |
|---|---|---|
| Median from the leader's region | 1.06 to 1.09 s | 0.42 s |
| Median from the farthest | 1.88 s | 0.72 s |
| p99 of all | 2.06 s | 0.73 s |
| The origins' cores, with 1,128 requests a second | 3.62 to 3.69 | 2.17 to 2.20 |
| p99 of other paths, ms; without publishes | 6.04, 4.92, 4.89; 3.62 to 3.69 | 4.94, 4.85, 4.97; 3.61 to 3.63 |

The steps were measured only together.

## Other paths' p99: missed

It is 1.34 to 1.38 times that without publishes, and the target is 1.2. The guess had been the publishes' CPU time, but 40% less of it changed nothing. The median rises too, from 3.0 to 3.35 ms, so every request pays.

A relay thread runs the barrier's driver only while no barrier waits for the majority. Between continents, at 20 publishes a second, one nearly always does. The consensus thread
then runs it, which adds two wake-ups to each request and queues it behind Raft's work. The roofline is the time without publishes: an unaffected request needs the same messages. Two things were tried.

**The consensus thread's own work.** In a profile of the fifth minute it had 26% of an origin's CPU time, mostly in the kernel. Its largest function was `estimate_length_from`, which summed the whole log after
each applied entry, up to about 80,000 entries before a purge. The log now keeps prefix sums. In the 30-minute runs below, the last tenth took 1.83 and 1.92 cores before, and 1.60 and 1.63 after; other commits lie between those builds.
The short runs have a short log, so this is not the cause of their 1.3.

**[A patch](../experiments/read-barrier/owner-in-read-groups.patch) leaves the owner alone in a read group.** `bench-publish-rate 1 --duration 25s --baseline 8s`, alternately, on a development build and a busy machine:

| Three runs each, ms | Without it | With it |
|---|---|---|
| The median's increase under publishes | 0.07, 0.10, 0.03 | 0.01, 0.00, -0.02 |
| p99 under publishes | 5.30, 4.85, 5.58 | 5.14, 5.09, 5.01 |
| p99 without publishes | 5.22, 5.83, 6.04 | 5.76, 6.10, 5.45 |

So the ownership explains the median. On this machine other work sets the p99, with publishes or without, and no idle one was free. A review on paper found the patch safe, but a busy owner could delay another worker's
request for a changing path by 50 ms for each step. It stays an experiment until an idle machine shows a gain in the p99.

## 30 minutes

Three pairs of runs, 1 and 20 archives side by side, all on a shared machine. The first pair was starved throughout (publish p99 37 and 22 s). The others had CPU priority over most other work:

| Build | Publish p99 | In the other nine tenths of the run | Other paths' p99, to that without publishes | Failures | In the worst tenth |
|---|---|---|---|---|---|
| 26237184 | 4.30 s, 4.56 s | 0.72 to 1.33 s | 1.64, 2.57 | 18 and 58 requests | Another test used up the machine's memory |
| 0f779252 | 2.00 s, 2.11 s | 0.73 to 0.81 s | 1.38, 1.39 | None | A test with 1,032 nodes ran at the same priority |
| ba8e48fe | 0.82 s, 0.82 s | 0.72 to 0.93 s; 1.35 s in the worst | 1.50, 1.49 | None | Builds and tests ran beside nine tenths, at a lower priority |

No response was stale, no publish failed, and each rollback to the first minute worked. Both runs of a pair stalled in the same tenth, which was another one in each pair, so the stalls are not tied to the number of commits.
In the second pair's other tenths, other paths' p99 was 1.02 to 1.19 times that without publishes. Only the third pair meets the publishes' target as a whole. Its other paths' p99 followed the machine's load, from 3.6 to 11.7 ms, and no run had an idle machine. The roofline of a publish is the 740 ms above.

## For days

Memory and `catalog/` had grown throughout each run. By reading, and by [runs at the maximum rate](../docs/catalog-storage.md#continuous-publishing) on a site of constant size:

| What grows | Until |
|---|---|
| The versions' pages in memory, about 55 kB for each by the cache's estimate | The cache is full. With 20 archives the history reaches its limit after 20,000 commits, and thinning then makes neighbours share less |
| Their pages on disk, and replaced blobs | `minimum_retention`. A thinned history still has most of the content that was replaced within it |
| The commit log in `snapshot` | 16,384 records, about 3 MB |
| The Raft log | 32 MiB |
| The log file's reserved space, which is why `catalog/` is over twice the pages | 1 GiB |
| The cost of the snapshot check after each entry | Each purge. Now constant, see above |
| The blob index's work for an expiry, which compares the versions on both sides | `minimum_retention`; by reading it grows with the logarithm of the history's length |
| The record of each path that was ever replaced | Never, by design; `max_former_paths` bounds it for publishers |

With a retention of 2 minutes, the largest origin had 419 MiB after 50,000 commits and 423 MiB after 110,000, which is 92 minutes at 20 a second. Threads, descriptors and the cost of a commit were level too.
That excludes a leak of more than about 100 bytes for each commit. The default retention needs 3.5 million commits to fill, and was run to 36,000.

That run and one other ended when publishers got no answer for 20 s, at load averages of 400 to 1,000 and without CPU priority. Their logs were not kept. The runs with priority had no failed publish in those minutes, so we take it for starvation.

## Next

- Run both for 30 minutes on an idle machine, and the patch three times.
- Content over 256 KiB still takes the separate requests.
