# L24: a byte order mark erased the settings

- **Found by** the monitoring tester (a model). `splitkey settings FILE` accepted a file with only U+FEFF and a line end.
- **Cause.** `trim` keeps that character, and the TOML parser skips it.
- **Fix.** The check for an empty file skips it too. There is no cost.
- **Test.** `scripts/test-regressions L24`.
