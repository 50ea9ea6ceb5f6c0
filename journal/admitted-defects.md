# Defects that the records had admitted

## Problem

Release 0.5.0 listed 54 known issues. A model that read the journal and the manual found about 160 further statements of a defect, a doubt or a weak test, mostly under
"Limits" or "What remains" of a bug that counted as fixed. A user could learn of none from the README.

## Decision

Each statement is now fixed, a line of the [known issues](../README.md#known-issues), or no bug for the reason below. The remainder of a fixed bug keeps its ID.
A test keeps the lines and the expected failures equal, and a line without one must say "No test".

Rejected: listing only what has a case, which had dropped U7 after a run at a tenth of its scale. Also rejected: treating a sentence of the manual as a fix.

What writing the cases showed:

- X801 takes about 800 bytes for each path at its peak, not the 350 that the manual gave.
- A bucket that takes 2 s is served. It counts as failing only after an outage, and then for good (H802).
- wget2 with another `User-Agent` finishes (H106), a starting origin refuses a revoked administrator unless its disk is new (X41), and a publisher of 0.4.0
  uploads a file that its own origin lacks (L800). Each case needed a narrower trigger than the record gave.
- W71's remainder did not reproduce in two attempts.

## Fixed

| Subject | By |
|---|---|
| L251: a move deleted local copies after checking only sizes; a kept copy was never uploaded | L610, H615 |
| A corrupt object went unnoticed by default | L601, L730 |
| L80, H90: a silent voter counted as a copy | L614 |
| L100: commands confirmed at another cluster | L613; W790 and W791 remain |
| L373: one lost page stopped a site | L611, L612, H614; L770 and H772 remain |
| Change lists passed the deletion guard | L609 |
| L545: a listing with short pages ended early | L617 |
| A takedown or a clock step spoiled catalog-only backups | L600, L605, L743 |
| L370: a move skipped a lifted blob | L616 |
| L5: a vanished file was noticed after 13 hours | L731; L734 remains for flipped bits |
| L41: new settings made `backup` erase the lost ones | L615 |
| W102: reads of a file's ends passed the resume guard | W102 |
| W130, L9: nodes without a record followed any cluster, or kept a replaced one | W606, W607; W790 and W791 remain |
| W16: the proxy chose a pipelined response's version early | W608 |
| W251: `--files-from` missed hard links | W604 |
| W101: requests with `gzip, deflate, zstd` accepted a cut | W611 |
| W42, B401: a restore under a slow clock repeated dates | W750; W751 remains |
| `export` gave versions with a withheld date one time | W800 |
| Partial files of `get` and `export` were published | W605 |
| The hash cache missed changes | W609, W610 |
| W74: a cut first download behind a proxy kept its tag | W74 |
| X510: a restore to disks forgot the objects | X609 |
| Takedowns waited for `store resume-collection` | X744; X746 and X747 remain |
| A restore revived join tokens | X608 |
| A reply to `DeleteObjects` caused a panic | X600 |
| X100: a symlink evaded a rule | X611 |
| X17: a takedown missed a former cache | X741; X745 remains |
| B231: an interrupted rsync blocked its list | W600 |
| Unread fills held memory outside every limit, and their handlers had no timeout | X12, which the earlier record did not mention |
| B544: shared mappings | X613 |
| The README's list, the pipeline window of 2 MiB, early expiry under two clock faults, "a restart loses no download", "no stale byte", and the expected failures of L9, L58 and L60 | Corrected in those pages |

## Already listed

| Lines | Change |
|---|---|
| H461 | It spoke of stalls for 0.3%. Downloads were lost, most of them on saturated origins |
| U6 | It gave 3 s at a twentieth of a core; two cores have given 10 s |
| B3 | Adds the 45% of 304s and the effect of the certificate chain |
| B4 | Adds its size, and a replaced process's own burst |
| W17 | Adds urllib over HTTP/1.0, `http.client` with Go's fields and `rclone sync` |
| B24, B18 | Moved from the limits of clients: both are the product's |
| W6, W11, W16, W24, W48, W49, W60, W73, H41, H78, H124, B60, B83, B87, W12, X8, B46 | Each has a line of its own instead of a link |
| L13, W15, X92, X6, U8, X35, H480, H242, H300, H342, H341, H490, U5, H1, H17, H68, H135, H126, H131, H161, B15, B110, B42, B5, B59, B51, B68 | None |
| X612 (aborts shorten reserves), X610 (renewed claims), H612 and H613 (diverted lookups), H616 to H618 (claims), H619 (one failed link) | Independent tests have since reproduced these |

## Newly listed

| Subject | With a case | Without one |
|---|---|---|
| Copies and lost histories | L3, L9, L800 (publisher of 0.4.0), L64 (a unit test) | L80 |
| Withheld dates | W801 | |
| Clients that miss a cut or keep a wrong copy | W46, W70, W72, H171 | W54, W66, W71 |
| Clients that never finish, or download again | H27, H106, H136, B800 | |
| Late revocation, and a revoked administrator | X800, X41 | |
| Memory of open publishes | X801 | |
| Shared budgets and quotas | H170, H200, H301, H4, B801 | X804 |
| Edges that evade steering, and false findings | X803 | X802 |
| Keys and certificates | | X410, X805, H30 |
| Takedowns in caches of 0.3.0 | | X17 |
| Scale and starved machines | | U7, H402, H803, H804, H808, B1 |
| A full restart, and concentrated connections | H800, H801 | |
| Slow or hanging disks, links and buckets | H243, H802, H806 | H390, H352, H805, H21 |
| Cut responses | | H807, H111 |
| Admission and the uplink cap | H66, H72, B120 | H101 |
| Commands and counters | B75, B401, B802 | B404 |
| Missed targets and regressions of speed | | B803 to B806 |
| Seen once, or suspected | | U3, U800 to U808 |

W54, X804, H101, H352, H805, B404 and U805 to U807 could perhaps be shown on one machine, and still need a case.

## No bug

| Subject | Reason |
|---|---|
| W22: `restore --takedown PATH` withdraws the backup's content | That is what a path names in a backup. The command prints it, and `--takedown-content` names any other |
| L25, W9: a small vanished mount, or a tree that stays half updated, is published | The site then equals its source, which equals an intended one |
| W17: an edge can withhold an update | An edge may drop any connection, and the client sees the error |
| Requests to a partitioned edge stay pending; H15: a client with a closed window is reset | No node can reach that client; a connection needs some timeout |
| X22: former symlinks stay in memory | Each credential's share is bounded |
| Join exchanges have no global limit | The limit of handshakes for each address bounds them. A global limit would let two networks block all joins |
| H301: a full origin refuses new clients while all its connections wait for a response | None of them is idle, so a refusal is the promised answer |
| The ECDSA kernel and the vector instructions are tested only on a CPU with AVX-512 IFMA | No wrong result is known. Every CPU runs the [X25519 ladders over emulated vectors](handshake-kernels.md#checks) |
| H243: a sole origin waits for its blob disk | No other copy exists |
| B11, U7: cold packages take up to 7 s beside silent peers, and 2 s during a sole origin's restart | Within the promised 8 s. H635 is the longer stall |
| H7: a successor that fails at every start leaves no process; H51: a peer dies during the notice | The first needs a fault that stops any process, and the second takes two origins of three |
| H96: a file that every origin has lost gets 503 although an edge has it | The origins' copies are the site's content, and a refusal is the promised answer |
| H411: a download of taken-down content does not survive an outage | A takedown may end it |
| A bucket's outage of over 30 s cuts downloads | The promised bound |
| Thinning within `minimum_retention`; a rollback that reverts concurrent publishes; durations that end late after restarts; an idle timeout of 1 s at a full origin | Each is the intended rule: of `max_generations`, of the order of commits, of never ending early, and of H301's fix |
| B542: an interrupted `backup --verify` leaves a page store; B13: a nearly full disk refuses an upload that fits | The next run deletes the store, and the retry stores the upload |
| A key with a backslash was not served | SeaweedFS stores it with a slash |
| The causes of H461, H480 and H352 are inferred; 0.4.0 lost nine downloads (U10) | Those bugs are listed, and that code is replaced |
| A blocking call could enter the control queue (H450); state must stay consistent around a page read; the blob index assumes that an archive's last version is current; SQLite might use a temporary directory | Risks of the design, with no failure. A seeded test checks the third, and three collections made no temporary file |

## Weak tests

These are faults of the tests, not of the product, so they have no line in the README.

| Subject | State |
|---|---|
| Most clusters lack `concentrate_load`, the uplink cap, the limit for each client and the access log | New cases use `DeployedCluster`. Existing cases and fault seeds keep their settings |
| The check of the known issues missed expected failures in Rust | Fixed |
| 38 older expected failures are not strict, and 39 manual cases have no ID | Unchanged |
| Checks that were loosened after a failure: B1's repeat, W102 and missing dates in the checker, the waits and limits of `tests/promises`, H240, and the `no-prepare` mutation | To be restored or reviewed |
| Cases that changed with the product (W82, H91, H262, H230, the lead of dates, the upgrade from 0.2.0), and those that stayed as strict | No action |
| Failures in CI: B1, B6, `H121 2048` and `X16 --origins 3` | B1, U801 and U800 |
| No full fault run on the last commits; fixes that were only read or never exercised; promises, stores and scales without an independent check | Gaps of evidence, with no known failure |
