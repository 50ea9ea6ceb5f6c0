# L612: removing files beside a lost page stopped every origin

- **Found by:** an independent test (a model).
- **Symptom:** `remove` of readable paths exited with 4, and all paths were refused from then on.
- **Cause:** the removal merged two pages, so only its application needed the lost one. No origin can skip a committed entry. Only a sole origin tried a command first.
- **Fix:** every leader applies each command to a copy of its state. It repairs what it can from its peers, refuses the command if none has the page, and hands over after 2 s of repairs.
  While a page is unreadable, commands run one at a time, since the pages that one needs depend on those before it.
- **Rejected:** doing so only once a loss is known. The command may be the first to read the page.
- **Cost:** the leader applies each command twice. Three origins, development builds, three alternating runs at a load of 50 to 90 on 32 cores:

  | Files | Seconds before | After | CPU of all origins before, ms | After |
  |---|---|---|---|---|
  | 10 | 0.08, 0.06, 0.05 | 0.06, 0.09, 0.04 | 28, 26, 26 | 26, 26, 25 |
  | 5,000 | 0.27, 0.21, 0.24 | 0.32, 0.35, 0.20 | 282, 268, 298 | 322, 288, 315 |
  | 50,000 | 0.96, 1.11, 1.47 | 1.60, 1.62, 1.54 | 2,760, 2,210, 2,255 | 2,295, 2,325, 2,565 |

  The second build also had other changes. Taking the copy as the entry's result would save that time, and was not built.
- **Remains:** [L770](l770-replay-needs-lost-page.md).
- **Test:** `L612`.
