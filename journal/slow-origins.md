# Slow origins

## Problem

Raft and the read groups replaced only silent members. A leader that ran for 30 ms of each 300 ms stayed the leader, so every publish waited for it.
A regional barrier waited for a slow member of its group, or for a majority that may be a continent away.

## Who measures

| Option | Verdict |
|---|---|
| The leader measures its own timers and heartbeats | It cannot tell its own slowness from everybody's, and it sees no other region's barriers |
| The barrier's rounds | They avoid a slow peer, so most of their samples come from its fast moments |
| **The barrier's periodic probes, with a series after each late one** | No message is added while all are healthy |

A peer's delay is the mean excess over the shortest of its last 20 round trips, without the two longest. So distance and single pauses count for nothing. A median would miss packet loss.
The pauses of a series vary, because a reply arrives just as the peer resumes, and a fixed pause could keep that phase.

An origin reports a peer from 10 ms, if that is four times the median of its other peers. The leader acts when more than half of the observers have agreed for a second. A uniformly
overloaded cluster therefore names nobody, and neither does one bad link.

## What follows

- A slow leader hands over to a voter that is not slow and reaches every read group.
- A slow member leaves a group of three or more, through the ordinary change of the layout. Nobody probes a learner outside its group, so it returns after 30 s, and each relapse doubles that.
- A pair keeps its slow member, since a group of one would stop all publishing when that one fails. Its partner waits for it or for a majority, whichever is faster.
- Majority barriers rank voters by round trip plus delay.

Letting a group read with all but one member would need no reconfiguration. But a publish would then need two members of every group, so two failures in one region would stop it.

A frozen disk moves no leadership. The followers' logs make the quorum, and publishes and requests continue (H212).

## Results

The cases of H210 and H211 take 7 s with a starved origin and 11 s with 15% packet loss, the cluster's start included.

We also timed 200 requests a second at a healthy origin on loopback, beside a publisher, for 5 s before a fault and twice for 5 s during it. The host's load average was 400 on 32 cores. No request failed, and the median stayed at 0.7 ms.

| p99, ms | Before these changes | After |
|---|---|---|
| Starved leader | 9, 6, 5 | 7, 8, 38 |
| Starved follower | 5, 5, 6 | 11, 8, 13 |
| Leader with 15% loss | 6, 9, 5 | 8, 10, 14 |
| Leader whose answers are dropped | 30, 3, 3 | 18, 6, 13 |
| Starved member of a group of three | 6, 6, 6 | 8, 7, 5 |

So on loopback the hedge had already hidden one slow member from the others' barriers, and these single runs show no gain. The gains are in publishes, and in regions whose majority is far away. Neither was timed.
