# B34: a sole origin's commits are late after a backward correction (open)

- **Found by:** the formats tester (a model).
- **Symptom:** after its clock was corrected by 20 days, the commits of the next 24 h were dated, and expired, 20 days late.
- **Cause:** a commit takes the later of the wall time and the steady time, for [L21](bug-l21-clock-step.md).
- **Why it stays open:** the origin sees the same two clocks after a wrong backward step, and a commit dated by that step would lose
  its paths and the previous generation as soon as the clock is right again. No rule serves both, so it keeps too much rather than too
  little. Deleting `blobs/clock` while the origin is stopped makes it accept its wall clock.
- **Cost:** disk space, and paths that stay public for longer.
- **Test:** `cases/b34.txt`.
