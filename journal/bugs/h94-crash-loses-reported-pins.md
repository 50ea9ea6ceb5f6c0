# H94: A successor's crash lost the pins that were reported to it

- **Found by:** the drains tester (a model), as a lead.
- **Symptom:** Without retention, an audit deleted the blob of a `passthrough` response that a sole origin's replaced process had started after the handover.
  The download finished, but only the open file still had its content.
- **Cause:** The replaced process reports each such blob once, and the successor kept the pin only in memory.
- **Fix:** The successor appends those pins to `pins-1`. It does not rewrite the file, since a full disk would then lose the earlier ones.
- **A wrong guess:** A first test cut a `split` download with and without the fix. It had moved to the successor, so that crash was one of all origins.
- **Cost:** One unsynced write for each report. The file is now a sequence of lists.
- **Test:** `scripts/test-regressions H94`, which fails without the fix.
