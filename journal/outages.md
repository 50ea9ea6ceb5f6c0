# Riding out link outages

## Problem

One of three origins was cut off for 30 s. curl lost 7 of 18 image downloads, 10 s after the cut, although the edge had every
byte. Requests in flight to that origin hung for the same 10 s. One timeout served two opposite needs: a download wants its link
kept for minutes, and a request wants it given up in a second.

## The reserve

The edge held 1.5 to 3 s of tags. Two minutes at 10 Mbit/s are 150 MB, which a download must have after 5 s, when it has read 6 MB.

| Option | Result |
|---|---|
| Raise the existing reserve to 120 s | Not built. Its sweeps are late from the start, so a release day's arrivals would count as overload and be refused |
| Move the connection to another origin | Ruled out: it needs the MAC key |
| *Optional* sweeps, which run only while no other waits and are never late | Chosen. With twice the capacity that 500 arriving clients need, the simulation has no stall and no overload |

The scheduler's simulation gave the cost. Clients start at offset 0, for 300 s. Cells give connections per scanned window.

| Arrivals per second, file, rate | No reserve | Reserve grows with age, each download by itself | Reserve at 2.75 s, and younger downloads catch up first |
|---|---|---|---|
| 1, 4 GiB, 1.25 MB/s | 7.9 | 2.4 | 3.2 |
| 10, 4 GiB, 1.25 MB/s | 19.2 | 2.4 | 5.2 |
| 50, 4 GiB, 1.25 MB/s | 28.5 | 4.1 | 7.2 |
| 10, 100 MiB, 1.25 MB/s | 10.6 | 1.2 | 5.2 |
| 5, 1 GiB, 25 MB/s | 5.3 | 1.1 | 4.4 |

The first guess was that downloads would pick each other up as they do later. They did not: the oldest is ahead of the others, and
a sweep only moves forward. The catch-up sweep fixes that. What remains comes from the bound of 32 times the drained bytes, which
stops young followers early. In these runs half of all tags belong to reserves; over a whole 4 GB image they are 4%.

A benchmark that cuts paced clients off pays for reserves that are never used: 1.85 to 2.3 tagged bytes per byte after 300 s,
against 1.05 to 1.4.

## Two timeouts

| Option | Result |
|---|---|
| Close everything after 1.2 s | Loses the downloads that the reserve exists for |
| Keep everything for 5 minutes | Requests hang |
| Have the origin mark the end of each response | Not built: it needs a new frame, and release 0.1.0 closes the link at an unknown one |
| The edge judges from what it already sees: the age of the client's last data, and whether the last splice ended its range | Chosen |

The threshold has to be under 2 s with a round trip of 180 ms, and above two consecutive losses of one packet (0.38 + 0.76 s at that
round trip). It was 1 s at first. The random simulation then failed where pauses of one origin overlapped; it now has a separate case
for pauses of 1 s, which must close nothing.

TCP's backoff makes the old link useless for new connections for up to as long as the outage lasted, so the edge opens a second link and
retires the first. `TCP_RTO_MAX_MS` bounds the backoff, but needs Linux 6.15, so it was left out at first. TCP keepalive ended a silent link after 105 s on the
side that had nothing to send, so relay links set a user timeout.

## The first run on separate machines

8 origins 20 to 150 ms from 24 edges, 2,200 downloads at 10 Mbit/s. Cutting off one origin or the leader lost no download. Cutting
off all of them lost 203 of 2,169, from two causes that the simulation had missed:

- 72 stalled 25 to 65 s into the outage. Their whole remainder fitted in the reserve, but a range's last partial window is tagged by the
  worker, under a limit that did not include the reserve. They lacked their last few kilobytes.
- 131 were closed after the outage, at the times of TCP's retransmissions. A link's two directions recover separately, so it fell silent a
  second time, and a download that was stalled by then no longer looked established. That judgement now holds until the client's next request.

Both have a simulation case.

## The second run

The same load with origin regions, and faults 55 s apart. Cutting off all origins now lost nothing, but the next cut lost 160 downloads. All had
begun before the first outage. With a timeout of 220 ms, TCP retransmits after 56 and 112 s, so an outage of 60 s had nearly used up their reserve,
and some links were still silent when the second began. Ignoring `TCP_RTO_MAX_MS` because it is new was wrong: where it is missing, setting it costs nothing.
In a test of two sockets that drop everything for 60 s, the one with a limit of 2 s delivered 1.8 s after the end, and the other after 48.2 s.

## 200,000 slow downloads

`peak` was to run until the dead leader's downloads had resumed. The first three attempts, at full size, showed that they would not: every download
had 14 to 20 MB of tags, 8 to 11 minutes at its rate. Origins also refused 22,000 to 62,000 requests while the clients arrived, and the waits for `Retry-After` were stalls.

| Attempt | Edge caches | Tags per download | 503s | Stalls over 5 s | Of those, after the first 40 s |
|---|---|---|---|---|---|
| As built | Cold | 20 MB | 22,430 | 17,836: 6,500 from 503s, the rest from the cold fill; longest 23.7 s | 25 |
| The rate ignores the first half second of content | Warm | 15 MB | About 32,000 | Not collected | |
| The reserve capped at 3.6 MB | Warm | 14 MB | 61,705 | 21,240, all but about 130 from 503s | 3 |
| The burst only from spare capacity; half size, 20 ms | Warm | 8 MB | 0 | 1 | 1 |

The wrong guess was the reserve: socket buffers fill at once, which looks like a high rate, and tags cannot be taken back. That was real, but `ss` showed buffers of
only 100 kB, and the cap changed nothing. The cause was the burst that saves a fast client a round trip (64 MiB/s times the handshake's duration). It was part of the
*required* reserve for the connection's whole life, and a refill doubles that. Now a client is owed only twice what it has recently drained, and a new one gets the burst
once, as optional work. One look at the tags per connection with the reserve turned off would have saved two attempts.

The last attempt had half the edges, and only the near ones, whose burst is smaller, so it does not show the whole gain. Its two busiest origins did admit more downloads in 30 s (34,000) than
most had at full size. Edges fill equally near origins one after another, so the leader had only 2,446 connections. Not shown: a full-size run to the end, and the cause of the one stall of 5.2 s.

## Runs on separate machines before takeover

Release 0.2.0, one run each, on virtual machines with an overlay network (MTU 60,000). [Takeover](balancing.md) has since replaced the limit on
TCP's backoff.

### Outages and restarts

`python3 scripts/scale run outages` beside `jobs`, then `events`. 8 origins in three [regions](../docs/replication.md#regions) were 20 to 180 ms from 24 edges.
2,200 clients downloaded a cached 400 MB image at 10 Mbit/s, beside 500 packages a second; none retried or resumed. Real apt 2.6 and dnf 4.14
repeated a download of 30 packages with default settings, and a publisher repeated a one-file publish, which normally took 2.6 s.

| Fault | Downloads older than 5 s: lost | Longest wait of a package request | apt and dnf jobs: failed | Longest publish |
|---|---|---|---|---|
| All origins cut off for 60 s | 0 of 2,169 | 10.4 s; service returned within about 1 s of the end | Most | Failed |
| The leader, one of the two busiest origins, cut off for 60 s | 0 of 2,163 | 1.57 s | 0 of 307 | 3.2 s |
| The other one cut off for 60 s, 55 s after the outage of all | **160 of 2,171** | 1.65 s | 0 of 204 | 3.0 s |
| The leader paused for 12 s | 0 of 2,178 | 1.82 s | 0 of 55 | 3.3 s |
| A new binary on all 24 edges at once; each took over in 0.3 to 1.1 s | 0 from this cause; no connection refused | 1.15 s | 0 of 142 | 3.3 s |
| One origin restarted in place, in 3.3 s | 0 of 2,208 | See below | 0 of 99 | 3.0 s |

- The 160 had all lived through the first outage, and their links were still in TCP's backoff when the second began. That run did not yet
  limit the backoff. With the limit, the same two outages lost none of 44 downloads between network namespaces on one machine; the run on
  separate machines has not been repeated. One such cut lost none of 2,174 in an earlier run.
- A request on a kept-alive connection can get a close instead of an answer: 200 to 340 of 12,000 to 30,000 did in each of the two single cuts and the edges' restart.
- In the run's last 40 s, with no origin silent, 10 of about 20,000 package requests waited for 2 to 8 s. The cause is not known.

### A region and the leader die at peak

`python3 scripts/scale run peak`: clients arrive within 30 s and read a 4 GB image at 25 to 35 kB/s. 8 origins had 8 cores each and empty memory
caches. 150 edges with warm caches ran on 75 machines, 20 ms from the origins. That is half of the scenario's full size.

| | Result |
|---|---|
| Arrival of 100,000 downloads, up to 34,000 at one origin | No refusal; first byte within 2.1 s |
| A region of 10 edges dies | All 6,832 downloads resumed, within 2.9 s |
| The leader dies, with 2,446 connections | Its downloads ran on for 140 s or more. 2,182 had resumed when the run ended 280 s later; the others still had tags |
| Stalls | p99 1.8 s. One of 100,232 downloads stalled for over 5 s (5.2 s) |

On one machine with 1,000 downloads, all 925 that the leader's death interrupted had resumed 355 s later, and no stall exceeded 0.2 s.
