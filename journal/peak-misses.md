# The peak misses, repeated on one machine

[Release day](release-day.md#the-figures-of-release-040) and [the wide area](wide-area-benchmark.md#at-300-edges) had three misses, whose runs predate their fixes. `experiments/peak-misses/measure.py` repeats each at the size that one machine allows.
These are single runs of commit 26237184 with link-time optimization, on 32 cores and loopback. Other work kept the load average at 150 to 370, and the runs had CPU priority over it. The generator checked every byte, and found none wrong.

## Outages

2,000 downloads of 10 Mbit/s through two edges, a tenth of the original. Three origins restart in place, and then lose all packets twice for 60 s, 55 s apart. Clients do not retry, and wait for up to 120 s.

| | Continued | Waited, and then continued: ages, s | Lost: ages, s |
|---|---|---|---|
| First outage | 1,993 | 5: 0.6 to 1.6 | 2: 0.1, 0.5 |
| Second outage | 1,993 | 6: 1.0 to 2.7 | 1: 0.0 |

No download older than 2.7 s noticed, against 9 old ones lost of 20,000. That rate would give one here, so this run alone cannot show that they are gone.
Young downloads still have no reserve, but from an age of 0.6 s they wait until the origins return. A client with the generator's default timeout of 30 s would have given up: counted so, 14 of 2,000 are lost.
That is the same second or two of arrivals as the original's 29: with an image of 1 GiB instead of 4 GB, four times as many of the downloads are new.

## Overload

One new origin on one CPU, with a 2 GiB image that is not in its memory. 6,000 clients arrive within 60 s and want 7.5 GB/s: the original's numbers for each core.

| Admitted | 503s | Stalls over 1 s | Packages: refused; p99 |
|---|---|---|---|
| 3,694 | 8,682, from about second 19 | 0, against 1,176 of up to 8 s | 2 of 1,515; 26 ms |

The image came from a file system in memory, so it loaded faster than from a disk. A far slower origin still stalls its first downloads ([U6](bugs/u6-stalls-under-overload.md)).

## Cold edges

8 origins and 100 empty edges in 10 regions, with no added delay and caches of 32 MiB; 200 downloads of a 256 MiB image, 100 packages a second, and a publish every 10 s.
The original's stalls coincided with a region that lacked CPU time, so one region's edges run at the lowest priority on one busy CPU.

| Clients | Longest stall of an image, s | Of a package, s | Packages under 1 MB: p50, p99, p99.9, ms |
|---|---|---|---|
| All | 3.7 | 5.2 | 3, 1,642, 3,599 |
| Outside the starved region | 1.2 | 3.3 | 3, 295, 1,761 |

No request failed. The stalls of 13 s did not recur, and images elsewhere were hardly delayed. **Packages elsewhere still miss the p99.9 of 1.5 s**; the run cannot tell the starved peers' part from the busy machine's.
A run with 300 edges exhausted the machine's memory and was ended, so that size has not been repeated.
