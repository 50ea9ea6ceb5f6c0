# B18: the access log dropped and tore lines

**Found by:** the monitoring tester (a model).

**Symptom:** Lines were dropped at a backlog of 1 MiB, and a full disk left half a line.

**Cause:** The queue counted batches, whatever their size. A partial write stayed in the file.

**Fix:** The queue counts bytes. The writer truncates a partial line.

The counter for invoices has [its own entry](b18-invoice-counter.md).

**Cost:** None.

**Test:** `scripts/test-regressions B18`, and the test in `crates/logging/src/writer.rs`.
