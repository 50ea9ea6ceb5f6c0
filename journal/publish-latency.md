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

The likely cause, from the code: a relay thread runs the barrier's driver only while no barrier waits for the majority. Between continents, at 20 publishes a second, one nearly always does. The consensus thread
then runs it, which adds two wake-ups to each request and queues it behind Raft's work. [A patch](../experiments/read-barrier/owner-in-read-groups.patch) leaves the owner alone in a read group. It passes the regression
cases of `consensus` and a fault run with regions. On shared cores it gave 1.29 twice, against 1.58 and 0.62 without it, which is noise. It needs three runs on an idle machine.

## 30 minutes

[Both runs](../docs/performance.md#publishing) completed, but on a machine so starved that their latencies say little. No three minutes had a publish p99 under 2 s; the publishers run at the lowest priority.
The origins' CPU time stayed at 1.7 to 2.3 cores. Their memory grew throughout, by 10 to 30 MiB a minute after the first five, and `catalog/` by about 10 MB a minute. The guess is the page cache,
which may take 2 GiB; neither had levelled off. The benchmark printed only its first ten failures, so these runs do not show that none of the others was a stale response.

## Next

- Run both for 30 minutes on an idle machine. The benchmark now counts its failures by kind.
- Buckets, and content over 256 KiB, still take the separate requests.
- A command dials every origin to find the nearest. Remembering it would save seven handshakes and barriers.
