# Independent check of the fixes after release 0.3.0

Testers (models) that wrote none of the code ran these on commit a37d145, on one machine with a load average of 120 to 210. Timing promises were
therefore only weakly tested. Each find has its own entry.

| Check | Size | Result |
|---|---|---|
| Own history checker, 3 to 6 origins, 7 of 12 runs in regions | 673,248 requests, 8,364 writes, 641 faults | No wrong byte, stale response or lost generation; H86 |
| `scripts/test-schedules`: `faults` with and without regions, both upgrades from 0.3.0; 4 edges | 2.1 million responses, 13 power losses | No violation |
| Six seeds of `scripts/test-faults`, two of them on 26a2dc8 | 5.3 million responses | H82 in seed 4, H88 in seed 2 |
| Rolling upgrades from 0.3.0, three of them during audits | 19 upgrades, 109,000 downloads | No wrong byte or lost file; H79. Five 503s and one close were not traced |
| Backups of 0.3.0; data of 0.1.0, 0.2.0 and 0.3.0 | 428 to 510 values each | Whole |
| Configurations, settings, PEM files and CIDR maps as users save them | 237 variants | None misread |
| `tests/regressions/publishing/test_five_million_paths.py`, by a developer on 16d687f | 5 million paths | No limit reached |

The history checker did not cover P2, P5 to P11, most SEC, ADM, CACHE and CRED promises, or those on backups, operations, DNS and upgrades.

## A second history checker

Another tester (a model) extended that checker to origin share, released bytes, sessions, credentials, backups, `status` and DNS. It made 14 runs with 3 to 7
origins, with and without regions, on commits 76bf661 and 7c3a7fe. None had a wrong byte, a stale response or a lost publish. One showed H105. In another,
a taken-down blob stayed on an origin for 91 s; a digest lease may explain that, but it was not confirmed. Hostile edges, overload, cache limits, CA rotation
and upgrades were not checked.

Seed 5 of `scripts/test-faults` had 13 violations of continuity on a9c4a01, at a load average of 267. On 76bf661, at about 35, it had none.

## The final check

The audit tester (a model) extended that checker with power losses on ext4 and XFS and a model of the commands. On commit 3a53407, its ten runs with and without
regions passed, with 160,446 responses checked against the model, 1,770 generations and 224 faults. It detected all 41 planted violations.

- It checks P1, P3, REP-1 to REP-4 and about half of the PUB promises in full, and most others in part. It does not check P6, P7, P9 to P11, hostile edges, overload, clock faults or upgrades.
- The same tester found L59, L60, L64 and B71 with directed scripts. The random workloads showed none of them.
- The fixes of L69 and W81, of one condition each, came after this check, the schedules and the benchmark.
- The last testers still found bugs, mostly side effects of the newest fixes.
