# B18: After a crash, the counter for invoices was no upper bound

- **Found by:** the monitoring tester (a model).
- **Symptom:** After five crashes, the counter had 50 of the 250 MiB that clients had accepted.
- **Cause:** Counts reach the disk up to 2 s after their bytes are released.
- **Fix:** Each process writes ahead an allowance for every linked edge: four times its recent peak in one save interval, at least 256 MiB, rounded up to a
  power of two. No response waits for it. The process locks that file and deletes it after a drain. An unlocked one counts as `kind="crash_allowance"`,
  which the manual's query includes. `released` and the format of `edge-bytes-1` are unchanged, so a replaced process of 0.3.0 can still add to it.

One client at about 300 MiB/s, a stop, a restart in place and then a crash; three runs each:

| Design | Counter minus accepted bytes, in MiB |
|---|---|
| Without an allowance | -186, -100, -100 |
| With it | +1,998, +2,002, +1,707; the stop and the restart added nothing |
| With it, and a disk that is full for the last 6 s | -1,894 (one run) |

**What remains.** The bound fails if saves fail or stall before the crash, or if an edge's bytes in those 2 s exceed its allowance, as one large digest response can.
No fix is exact, because an origin must go on serving on a full disk. Two runs that release different amounts meanwhile, and then crash, leave the same disk.
These designs were not built:

| Design | Why not |
|---|---|
| Wait for an allowance's sync before each release | A sync of 1.2 s makes a link silent, which closes its clients |
| Sync each response's length before it starts | A crash overcharges by the rest of every running download: 50 TB for 25,000 downloads with 2 GB left |
| A fixed margin of all that an origin can tag in 2 s | 62 GB for each edge at 250 Gbit/s, even an idle one |

**This is a limit.** After a power loss, only what was synced remains. A bound must therefore be synced before the bytes that it covers are released. Either releases
wait for the disk, and a full or stalled one stops an origin that must keep serving (the first two rows), or the bound covers every possible rate
for as long as the disk fails, and so is infinite (the third). Copies on other origins would need the same wait, and a sole origin has none.

- **Cost:** A crash or SIGINT loosens each linked edge's bound by 4 to 8 s of its peak rate, and by at least 256 MiB: 75 GiB for 300 idle edges.
  It leaves one small file. A changed allowance takes two more syncs.
- **Test:** `scripts/test-regressions B18`: two cases that fail without the fix, and the full disk as an expected failure.
