# L64: a snapshot changed a commit's outcome, so a restart lost confirmed publishes

- **Found by:** the audit tester (a model). No release has this case.
- **Symptom:** a publish was open while another created a directory outside its prefix and a third was confirmed without changes. It exited with 3. After a restart it was
  served, and two later confirmed publishes were gone. With three origins, the restarted one diverged.
- **Cause:** loading a snapshot rebuilt each draft on the snapshot's tree, while the live draft had the tree at `Begin`. The check against confirmations reads directories
  outside the draft's prefix. So does the count for `max_staged_paths`.
- **Fix:** from catalog format 4, a snapshot stores each draft's base tree, and the draft is rebuilt on it. Earlier snapshots lack these trees, so the entry that raises
  the format past 3 rebuilds every open draft on the current tree.
- **Rejected:** making the check ignore everything outside the prefix. A stored log would then commit a publish that had been refused, and lose the later ones.
- **Cost:** a snapshot holds the changes since the oldest open publish began once more. With 240,000 files removed under 12 open publishes, it and a backup's catalog grew from 28 to 49 MB,
  and memory after loading from 115 to 165 MiB. Unreleased builds from before this fix cannot read such a snapshot. Raising the format applies the open publishes' changes again.
- **Limits:** formats 2 and 3 must behave as in release 0.3.0. There, a restarted origin can count an open publish lower by the parents of its prefix that another publish has created. If that
  decides whether it exceeds `max_staged_paths`, the origins diverge. A draft in a snapshot from before this fix is still rebuilt on the snapshot's tree.
- **Tests:** `L64` and `random_snapshots_change_no_outcome_and_no_state` (1,200 seeds, formats 1 to 6), which fail without the fix.
  `snapshot_in_third_format_keeps_staged_path_count` is the expected failure for the first limit.

Origins before 0.4.0 [are refused](../supported-releases.md). The first limit stays open for a catalog of format 3, between the start of an upgraded site and the entry that raises its format.
