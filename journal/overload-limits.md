# Three times the capacity, and outages under load

Two goals: at three times the capacity of any resource, no admitted download is cut or stalls for 5 s, and service is normal 5 s after the load. At 70% of the capacity, an origin's
death and two outages of 60 s lose no download older than 10 s. **The first is met for fill, uplink and connections, and in two of three runs for tags. The second is missed.**

## Method

`experiments/overload/measure.py`, with deployed defaults, one worker for each node, two edges, and an optimized build without LTO. All ran on one machine of 32 cores with a load average of 90 to 170.
Clients read 600 kB/s from a random offset of an image of 256 MiB, come from 250 networks, do not retry, and give up after 30 s without a byte. The baseline is commit 7d69a75e.

For a small tag capacity, the tagging threads share one CPU with busy loops, at a low priority. The capacity is what they tag for 150 unpaced clients at the start of the run. It moves with the
machine's load, so a percentage below is uncertain by about a third. The origins' own estimate is given beside it.

## Three times the capacity

Ten downloads start 5 s before a load of 30 s. One run each, unless a row lists more.

| Resource | Admitted | Cut | Stalled for 5 s | Longest stall, s |
|---|---|---|---|---|
| Fill, two origins of 100 Mbit/s, files of 2 MiB: baseline | 472 of 1,330 | 0 | 9 | 5.7 |
| With [H629](bugs/h629-refill-backlog-is-never-refused.md) and [H634](bugs/h634-popular-files-escape-admission.md) fixed | 405 of 1,330 | 0 | 0 | 3.5 |
| Uplink, one origin of 3 Mbit/s | 292 of 1,125 | 0 | 0 | 2.9 |
| Connections, two origins of 150 | 288 of 900 | 0 | 0 | under 1 |
| Tags, two origins: baseline | 361 of 1,038 | 0 | 0 | 3.4 |
| The same admission of tags, another run | 474 of 918 | 0 | 11 | 6.0 |
| [Downloads over 16 MiB count while tags are late](bugs/u6-stalls-under-overload.md#shorter-downloads), three runs | 410 of 918, 403 of 1,086, 460 of 1,143 | 0 | 0, 0, **1** | 4.3, 4.4, **5.9** |
| Not kept: all downloads of the tag scheduler count, three runs | 323 of 900, 278 of 957, 357 of 936 | 0 | 0 | 3.2, 4.5, 3.3 |

In every run, all five downloads and all 39 or 40 probes that began over 5 s after the load were served, and none stalled for a second.

The last row meets the goal, but it would refuse ordinary packages as soon as any tags are late, as behind one slow read, when the measured capacity is tiny. That cost was not measured.

## An origin's death and two outages

Four origins serve for 240 s. The busiest is killed, and 30 s later all are cut off from the edges and from each other twice for 60 s, 55 s apart. A client that ends starts another download.
The death alone lost no download older than 10 s in any run.

| Load, of four origins' capacity | Downloads | The survivors' demand before each outage | Older than 10 s and lost in the first outage | In the second |
|---|---|---|---|---|
| 52%, which is 70% of the survivors' | 245 | 0.31, 0.46 | 0 | 0 |
| 70% | 202 | 0.39, 0.37 | 0 | **2** |
| 70% | 266 | 0.57, 0.58 | **14** | **34** |
| 100% | 385 | 0.89, 0.49 | **164** | **147** |
| 70%, with `even-reserves.patch` | 208 | 0.36, 0.49 | 0 | 0 |
| 70%, with the measurement's aborts in the clients' networks | 266 | 0.61, 0.47 | 38 | 23 |
| The same, baseline, after 70 s instead of 240 | 251 | 0.74, 0.80 | 113 | 232 |

**Why.** Only spare capacity builds reserves. A load of 70% of four origins is 93% of three, which refill 4 s of reserve in 55 s. A download that starts after the death cannot get its 60 s,
and an older one survives both outages only if all of its 2 minutes were there. From nothing, 30% of spare capacity needs 280 s for those. At 52%, the survivors refill 24 s between the outages, and that sufficed.
In the run that lost 2, the three origins tagged the same 3.3 GB between the outages for 57 to 78 downloads, so they were saturated, although they reported a demand of 0.37.

**Failed attempt.** `experiments/overload/even-reserves.patch` orders optional sweeps by when their tags run out, and shortens them to 8 s, so that scarce capacity is spread more evenly.
Its run lost none, but five downloads still had only 34 to 53 s. The run without it at the same demand had nine, from 27 s. That is within the noise, and its cost in sharing was not measured, so it was not kept.
No order can make up for missing capacity. Left to try: refuse new long downloads while the reserves of admitted ones are short, which lowers the capacity by about a third.

**A wrong start.** The first runs measured the capacity from the clients' own networks. Those 150 aborts count against the [waste budget](tag-waste.md), which slows reserves for minutes.
Downloads that time out in a first outage may do the same before a second; that was not tested.
