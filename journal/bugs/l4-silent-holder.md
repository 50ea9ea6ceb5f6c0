# L4: a silent holder was taken for a lost file

**Found by** the consensus, storage and follow-up testers (models).

**Symptom.** While the only holder of a file paused or restarted, the other origins became ready and `origins remove` dropped the holder.
A restarted learner was ready without any check.

**Cause.** The blob check disregarded a blob that all *replies* lacked. Only a recovery or a promotion ran it.

**Fix.** The check has a purpose (`consensus/blob_check.rs`), which names the members whose answer it needs before a blob counts as lost.

| Purpose | Needs the answer of |
|---|---|
| Readiness, now once after every start | Every member |
| A removal | The removed member |
| Any other change of voters | Nobody: all origins stay members and keep their copies |

A member is exempt once the operator has named it, with `recover --without` or the new `origins remove --accept-data-loss`. The
latter is a request to each running origin, which applies it to [that removal only](l40-consent-outlives-removal.md), so the log is unchanged.

**Cost.** Availability gave way: while one member is silent and no other has some file, a restarted or added origin votes and serves but is not ready.
A leader of an earlier release still makes the old check.

**Tests.** `L4`. `running_learner_with_the_only_copy_of_a_blob_is_not_removed` asserted the bug: that the removal succeeds
once the holder is killed. It now asserts that it fails, and succeeds with `--accept-data-loss`.
