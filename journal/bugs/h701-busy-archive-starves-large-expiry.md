# H701: a busy archive starves a large `--delete-after` removal, and with it those of other archives

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** 50,000 paths of `/pypi` expire while a job publishes one new file there four times a second. They are never removed, and neither is one expired path of the idle archive
  `/ubuntu` (PUB-11, PUB-26). No command fails. The leader stages the whole removal again and again, until the job pauses.
- **Cause:** past `MAX_COMPARED_SIZE`, about 2,000 paths, the removal's footprint widens to their directories, so every change list in them conflicts with it. Unlike a command, the leader's
  removal takes no claim after a loss (`Expirer::stage_removal`). `retain_first_archive` then chooses the same archive in each round, so all that sort after it wait too.
- **Same mistake elsewhere:** by reading, a removal of any size loses to a job that compares its paths more often than one removal takes.
- **Fix:** after a conflict, the leader claims the removal's paths, searches again and repeats it.
- **Rejected:** removals of 2,000 paths each, whose generations would soon be paced to one an hour.
- **Cost:** publishes in those directories wait for one removal.
- **Test:** `scripts/test-regressions H701`.
