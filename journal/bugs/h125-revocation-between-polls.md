# H125: a revocation between two polls stalled the edge's downloads

- **Found by:** the rechecks tester (a model).
- **Symptom:** an edge 300 ms from its origins was revoked just after its polls had ended, and its download neither continued nor ended.
- **Cause:** only an open poll told an edge of its own revocation.
- **Fix and cost:** those of [H120](h120-replaced-edges-miss-revocation.md).
- **Test:** `H125`. Its window is 300 ms, so `--pause` in `H93` is the case that always fails without the fix.
