# L80: a publish was confirmed with one known copy of an unchanged file

- **Found by:** an independent test (a model).
- **Symptom:** a file had vanished on two voters of three. A publish exited with 0 and uploaded nothing.

| Trigger | Cause | Fix |
|---|---|---|
| Both had restarted | A voter in its first catch-up counted as a holder, with a warning | That exception is deleted |
| Both took 4 s for a `stat` | The 3 s timeout began with the first reply, so a majority could count as silent | It begins with a majority's replies. Without those the check fails, and the publisher repeats it |
| One was stopped | A silent voter counted as a holder, although the other could have stored a copy | Each voter first fetches the largest file that it lacks. A silent one counts only if too many fail to |

- **Failed attempt:** the first three changes alone. A publish of one new file beside 200 that were being copied then took over 35 s. Its check recorded all files of the
  directory as unconfirmed, and the background task had them stored through the transfers that are reserved for publishes. That task now only counts, and repair copies.
- **Cost:** while a majority catches up, a publish uploads those of its source's files that are still short of copies, and waits for them. A source with only the
  new files does not wait, and neither does another archive ([H91](h91-publish-waits-for-catch-up.md)). Each short file takes an entry in the catalog until it has a majority.
- **Limit:** with one voter full and one silent, a confirmed file still counts as present on the silent one. Otherwise no removal could be published ([H90](h90-deletion-needs-copies.md)).
- **Test:** `scripts/test-regressions L80 H90 H91`.

## Still open

A file can be confirmed with one copy after an unnoticed loss, a failed upload of it under a new path and a silent voter, or if copies are lost between the count and the commit ([limits](../copy-counting.md#limits)). No test shows either.
