# W600: after an interrupted rsync, the list misses changes for good

- **Found by:** an independent test (a model).
- **Symptom:** A moved symlink keeps its target and a private file stays public, although both runs were appended to the list.
- **Cause:** rsync makes such changes at once, but prints them only after the transfers before them. The next run finds nothing to do.
- **Fix:** A list is trusted only if it is one run between `# begin` and `# end`, which the manual's job writes. Any other list means the cached comparison of the whole directory. See [change lists](../change-lists.md#lists-that-cannot-be-trusted).
- **Cost:** A job without the marks compares the whole directory at every run. It moves symlinks and withdraws private paths, and only names the other unlisted differences.
- **Test:** `scripts/test-regressions W600`, which includes the seeded test of the manual's job.
