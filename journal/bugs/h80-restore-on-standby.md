# H80: Running edges ignore a site that is restored on a standby origin

- **Found by:** the upgrades tester (a model). Release 0.3.0 passes.
- **Symptom:** After a restore on an origin that the edges list but that was never a member, they reset every client until their restart.
- **Cause:** W7's fix drops every listed origin that the site does not name as a member.
- **Why it stays:** Following such an origin while the site is silent was tried for H48, and [served a rehearsal's old content](w36-removed-origin-returns.md) through
  an edge that was only cut off. A standby is where rehearsals run, and the edge gets the same messages in both cases. The right answer comes first.
- **Changed:** `restore` and the manual asked for the restart only after `origins remove`. They now cover this case.
- **Test:** `scripts/test-regressions H80`.

**Closed by the [cluster identity](../cluster-identity.md).** `restore --replace-site` tells the edge that this is no rehearsal. The case passes.
