# W36, W37, W38, H48: removed origins served again

**Found by:** the runbooks and handovers testers (models), in the second fix of [W7](w7-removed-origin.md).

| | Symptom | Cause |
|---|---|---|
| W36, W37 | Edges left a once-restored site for a removed origin's test cluster, or for frozen origins that resumed | Any report with an earlier loss of history outranked a removal |
| W38 | An edge that was cut off for 15 s followed a rehearsal | The fix of H48 followed a removed origin once the site was silent |

**Fix:** A removal by the history that the edge already followed is final, unless a member lists the origin again. Both rules are gone.

**H48 stays open.** After a real restore on a removed origin, edges and DNS servers need a restart, which `restore` now says.
An edge gets the same messages in H48 and W38, so it must risk an outage or old content. It takes the outage.

**Tests:** `W36`, `W37`, `W38` and `H48`.

**Since then,** the [cluster identity](../cluster-identity.md) has replaced these rules and closed H48: `restore --replace-site` and `--rehearsal` give the edge different messages.
