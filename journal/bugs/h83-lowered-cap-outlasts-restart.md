# H83: A replaced process kept a lowered uplink cap after it was restored

- **Found by:** the drains tester (a model).
- **Symptom:** Its downloads stayed slow until `drain_timeout` cut them.
- **Cause:** H66's fix only ever lowered the rate.
- **Fix:** With each reply, it takes the lower of its own configured cap and the current process's.
- **Cost:** None.
- **Test:** `scripts/test-regressions H83`, which fails without the fix.
