# Benchmarks of release 0.5.1

Release 0.5.0 (7166547b) against commit 17bf5845, both with LTO, on an otherwise idle guest with 32 CPUs of an AMD EPYC (Zen 3). There were three alternating rounds without warm-ups.
Both binaries ran under the scripts and the load tool of 17bf5845. Lists of three values are in the order of the rounds.

| Target | 0.5.0 | 17bf5845 | Verdict |
|---|---|---|---|
| 8 idle origins with 300 edges: 0.08 cores | 0.295 | 0.093 | Missed in each round |
| With 150 edges: 1.5 times that with 4 | 3.11, 3.19, 3.38 | 1.46, 1.50, 1.33 | Met, barely |
| Changes reach 1,000 edges in 2 s | At most 10.02 | At most 1.91 | Met |
| Restart of all origins no slower, s | 5.4 | 5.3 | Met |
| A small publish: 25 ms | 57.1 | 40.3 | Missed in each round |

Not measured: a publish with a bucket, because the guest lacked SeaweedFS; the cold phases; and `long-tail`.

## Idle origins

`scripts/benchmark-fleet-size --edges N --phases idle --seconds 20 --origin-cpus A-B`. The three fleets ran at once. Each fleet's origins had two CPUs of their own, and all edges shared four.
They settled while the large fleet below ran on the other 22 CPUs, and were measured after its end, about two minutes after their start.

| Cores of all 8 origins | All threads | `control` | `consensus` | `disk-delay` | `origin-relay` | `barrier` |
|---|---|---|---|---|---|---|
| 4 edges, 0.5.0 | 0.0604, 0.0652, 0.0634 | 0.027, 0.028, 0.028 | 0.020, 0.022, 0.021 | 0.008, 0.009, 0.008 | 0.003, 0.003, 0.003 | 0.002, 0.002, 0.002 |
| 4, now | 0.0475, 0.0464, 0.0454 | 0.015, 0.014, 0.014 | 0.018, 0.018, 0.017 | 0.009, 0.009, 0.009 | 0.004, 0.004, 0.004 | 0.002, 0.002, 0.002 |
| 150, 0.5.0 | 0.1878, 0.2077, 0.2140 | 0.136, 0.149, 0.154 | 0.030, 0.033, 0.034 | 0.008, 0.009, 0.009 | 0.008, 0.009, 0.009 | 0.007, 0.009, 0.009 |
| 150, now | 0.0692, 0.0694, 0.0603 | 0.035, 0.036, 0.032 | 0.017, 0.017, 0.014 | 0.009, 0.009, 0.008 | 0.006, 0.006, 0.005 | 0.002, 0.002, 0.002 |
| 300, 0.5.0 | 0.2757, 0.3136, 0.2954 | 0.206, 0.236, 0.222 | 0.032, 0.042, 0.039 | 0.008, 0.008, 0.009 | 0.022, 0.014, 0.014 | 0.009, 0.013, 0.011 |
| 300, now | 0.0958, 0.0884, 0.0934 | 0.059, 0.054, 0.058 | 0.019, 0.017, 0.018 | 0.009, 0.008, 0.008 | 0.008, 0.007, 0.007 | 0.002, 0.002, 0.002 |

The control threads still take about 0.15 millicores for each edge, where they took 0.66. With 300 edges, an origin has up to 1,625, 1,784 and 1,879 descriptors, against 1,393, 1,370 and 1,355.

## A thousand edges

`scripts/benchmark-fleet-size --edges 1000 --phases tables faults --seconds 10 --settle-seconds 40`, on 22 CPUs. No change began later than 45 s after the first, so 0.5.0 has two blocks and takedowns in each round.
Each change reached every edge. Semicolons separate the rounds. In the last round of 17bf5845, the guest's CPUs waited 133 s for the host, and in the other runs 1 to 24 s.

| Seconds | 0.5.0 | Now |
|---|---|---|
| Revocation, from the command's start to the last edge | 9.76, 9.96, 10.00; 9.00, 9.96, 9.98; 9.37, 9.89, 10.02 | 1.83, 1.67, 1.82; 1.91, 1.76, 1.68; 1.75, 1.56, 1.57 |
| Of that, the command itself | 1.41 to 1.73 | 1.36 to 1.57 |
| Block | 0.14, 0.13; 0.14, 0.14; 0.14, 0.12 | 0.23, 0.22, 0.25; 0.22, 0.15, 0.19; 0.14, 0.16, 0.17 |
| Takedown | 0.79, 0.60; 0.32, 0.21; 0.48, 0.30 | 0.26, 0.30, 0.31; 0.26, 0.27, 0.22; 0.29, 0.25, 0.24 |
| All edges serve after the start | 31.4; 33.2; 26.9 | 34.0; 28.6; 17.5 |
| After a restart of all origins | 5.2; 5.9; 5.4 | 5.7; 4.9; 5.3 |
| After the loss of two origins | 3.0; 2.8; 5.0 | 3.4; 3.1; 2.9 |

| Other costs | 0.5.0 | Now |
|---|---|---|
| Traffic of the start, MB | 1,837; 2,046; 1,545 | 2,088; 1,492; 590 |
| Traffic in 10 s from the restart, MB | 307; 328; 391 | 305; 274; 268 |
| Most descriptors of an origin after the start | 4,286; 4,511; 4,839 | 6,737; 6,364; 4,913 |
| After the restart | 3,712; 3,930; 3,344 | 4,244; 4,304; 3,607 |

A block takes about 0.05 s longer than in 0.5.0, which fits the fetch that now follows each [announcement](table-versions.md). The times to serve include the script's own 1,000 requests.

## A small publish

The method of [the earlier measurements](publish-cost.md#measurements): 8 origins in two regions on six CPUs of their own, 4 edges, local blobs, and 160 publishes of two 4 kB files at 20 a second, after 200 untimed ones.
Each publish was read back through an edge, and the idle CPU time is subtracted.

| For each publish | 0.5.0 | Now |
|---|---|---|
| CPU time of all origins, ms | 59.0, 56.4, 57.1 | 41.9, 39.5, 40.3 |
| `control` | 26.7, 25.2, 25.2 | 22.8, 19.3, 22.0 |
| `consensus` | 15.5, 14.9, 15.2 | 10.8, 11.5, 10.4 |
| `catalog` | 8.6, 8.3, 8.6 | 6.8, 7.1, 6.5 |
| Wake-ups | 589, 570, 574 | 458, 456, 443 |
| The command's p50, ms | 49, 49, 48 | 48, 51, 46 |
| Its p99, ms | 56, 56, 54 | 53, 57, 54 |

## Against nginx

`splitkey-load bench-deployed TRAFFIC --dedicated --duration 4s --seed 51907 --phases warm-light,warm-heavy --splitkey OLD --splitkey NEW`, with nginx 1.26.3 from `scripts/build-nginx`.
[The manual](../docs/performance.md#against-nginx) has the ratios and session times of both builds, as the median and range of the three rounds.

| CPU µs per request | nginx | Origins, 0.5.0 | Now | Edges, 0.5.0 | Now |
|---|---|---|---|---|---|
| `packages`, light | 774 (520-902) | 453 (448-797) | 468 (428-506) | 476 (383-661) | 482 (387-505) |
| `packages`, heavy | 705 (655-892) | 319 (299-399) | 337 (287-387) | 380 (364-592) | 360 (356-585) |
| `images`, light | 1,874 (1,219-2,039) | 906 (828-1,038) | 895 (878-1,050) | 1,034 (769-1,154) | 1,020 (803-1,165) |
| `images`, heavy | 1,335 (1,100-1,336) | 572 (564-644) | 677 (556-680) | 786 (691-842) | 847 (637-867) |
| `small-files`, light | 359 (358-392) | 326 (319-350) | 345 (335-346) | 275 (272-281) | 277 (273-291) |
| `small-files`, heavy | 298 (287-304) | 121 (121-128) | 130 (119-134) | 127 (124-127) | 128 (126-134) |

With 3 origins and 4 edges on loopback, nothing became faster. Every range overlaps 0.5.0's, but the origins' median is higher in five of six rows: by 3 to 7%, and by 18% on heavy `images`.
Three rounds cannot tell a loss of that size from noise. The better ratio on light `packages` is noise too, since its CPU time did not fall.
