# B34: a sole origin's commits are late after a backward correction

- **Found by:** the formats tester (a model).
- **Symptom:** after its clock was corrected by 20 days, the commits of the next 24 h were dated, and expired, 20 days late.
- **Cause:** a commit takes the later of the wall time and the steady time, for [L21](l21-clock-step.md).
- **Why it stays open:** the origin sees the same two clocks after a wrong backward step, and a commit dated by that step would lose
  its paths and the previous generation as soon as the clock is right again. No rule serves both, so it keeps too much rather than too
  little. Deleting `blobs/clock` while the origin is stopped makes it accept its wall clock.
- **With three origins:** in one run of the fault suite's seed 1 at 3a53407, an origin started 10,000 s ahead and was corrected. Six seconds later a publish with a `--delete-after` of 1 s
  committed while a second origin was down, so its majority included the corrected one. The path had not expired after 120 s, and the run failed. That cause is inferred
  from the logs and the code; the expiry time was not read. Taking the earlier of two clocks would bring back L34.
- **Cost:** disk space, and paths that stay public for longer.
- **Test:** `B34`.

## Closed by [elapsed time](../elapsed-time.md)

In catalog format 7 no wall clock affects a duration, and the filter for steps is deleted.
