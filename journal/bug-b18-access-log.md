# B18: the access log dropped and tore lines

**Found by:** the monitoring tester (a model).

**Symptom:** Lines were dropped at a backlog of 1 MiB, and a full disk left half a line.

**Cause:** The queue counted batches, whatever their size. A partial write stayed in the file.

**Fix:** The queue counts bytes. The writer truncates a partial line.

**Still open:** A crash loses the last 2 s of the invoice counter, as the manual states.

No fix is exact. An origin must go on serving while its disk is full or stalled. Two runs that release different amounts meanwhile, and then crash,
leave the same disk, and only the untrusted edge knows the difference. So no restored value bounds every run. These designs narrow the gap, and none was built:

| Design | Why not |
|---|---|
| Sync an allowance before each release of bytes | A sync of 1.2 s makes a link silent, which closes its clients |
| Sync each response's length before it starts | Each crash overcharges by the rest of every running download, which the next origin counts again: 50 TB for 25,000 downloads with 2 GB left |
| Add a margin after a crash, without waiting | Any edge may get all of 2 s of the origin's tags, so each needs that margin: 62 GB at 250 Gbit/s. Digest responses have no such limit |

Each loosens the bound or harms downloads by far more than the loss, which is under a millionth of a month for each crash.

**Cost:** None.

**Test:** tests/regressions/cases/b18.txt, and the test in `crates/link/src/log_writer.rs`.
