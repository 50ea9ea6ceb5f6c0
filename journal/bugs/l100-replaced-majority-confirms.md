# L100: a replaced majority went on confirming publishes

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** a backup was restored with `--replace-site` on one origin of three while the other two were only unreachable. Edges followed the restored origin. A `publish` that reached the other two exited with 0, and no client got its files.
- **Cause:** nothing told a running cluster that it had been replaced. Its leader already asked the restored member for a report at each tick, and only refused to admit it.
- **Fix:** for a report from another log, the leader also fetches that origin's identity. While it replaces the leader's, the leader refuses publishes and names the command that returns to this cluster. Only a member's report counts, so no edge can cause this.
- **Limit:** the refusal lasts only while the replacement answers at a member's address. A replaced cluster that is cut off from it cannot know, which is why a restore begins with stopping every origin.
- **Test:** `L100`, which fails without the fix.
