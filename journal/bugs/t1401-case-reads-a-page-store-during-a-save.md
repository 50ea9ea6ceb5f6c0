# T1401: H622's case read a page store during a save

- **Found by:** a run on a busy machine, in which the case's own query failed with `disk I/O error`.
- **Cause:** inferred, not reproduced. Since [X613](x613-disk-error-raises-sigbus.md), an origin does not share the index of its write-ahead log, so it can truncate that log under another process's read.
- **Fix:** the case only waits for the page's collection there, so a failed read counts as "not yet". Its verdict is unchanged.
- **Test:** `scripts/test-regressions H622`.
