# W20: npm installed a replaced version

- **Found** by the connectors tester (a model). With the edge down, `npm install` exited 0 with a version that a publish had removed.
- **Cause.** npm's cache uses a stale entry after a failed revalidation, in spite of `no-cache`.
- **Fix.** The default `Cache-Control` has `must-revalidate`. The checker accepts the earlier value too.
- **Cost.** 17 bytes in each head. npm fails while the site is unreachable.
- **Test.** `scripts/test-regressions W20`.
