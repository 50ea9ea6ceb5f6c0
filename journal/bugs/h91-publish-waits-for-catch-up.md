# H91: After one interruption of a majority's catch-up, every publish waited for its end

- **Found by:** the copies tester (a model). Release 0.3.0 passes.
- **Cause:** A pause of the source fails the rest of the round of repair. That list stands until the next round ends, and L38's first fix waited for all of it.
- **Failed attempt:** ignoring the list once fewer blobs are missing than it has. The case still failed, probably because that count falls only after a whole pack.
- **Fix:** the catalog records repeated uploads, and a publish waits only for those; see [L38](l38-rerun-confirms-single-copy.md), also for the cost.
- **Test:** `scripts/test-regressions H91`.
- **Later:** a publish waits for the unchanged files of its own source ([L80](l80-publish-trusts-restarted-voters.md)), so the case's source has only the added file.
