# H35: a pause reset a download of a taken-down file

**Found by:** the core tester (a model).

**Symptom:** A running download of a taken-down file was reset when its origin paused for a few seconds.

**Cause:** The edge tried another origin, which rightly aborted the attach, and the edge took that for the end of the download.

**Fix:** While the download still has its route, an aborted attach counts as a refusal.

**Cost:** None.

**Test:** `scripts/test-regressions H35`, whose scripts fail on 0.3.0.
