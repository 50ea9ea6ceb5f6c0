# W52: `wget -N` with another agent and `Connection: close` keeps a truncated file (open)

- **Found by:** the scopes tester (a model). Release 0.3.0 passes.
- **Cause:** Its fields resemble urllib's (W41, W46), so it gets chunks. Without a length, a second run compares only the dates.
- **Left to try:** recognizing wget's exact order of fields, and checking that urllib cannot send it.
- **Test:** tests/regressions/cases/w52.txt, expected to fail.
