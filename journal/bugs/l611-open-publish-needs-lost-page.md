# L611: one unreadable page under an interrupted publish lost a sole origin's catalog

- **Found by:** an independent test (a model), from the limit that [L373](l373-no-page-scrub.md) admitted.
- **Symptom:** after a restart every path gave 503, until a backup was restored.
- **Cause:** a start stages each open publish again. If the snapshot had it, the snapshot counted as damaged. If the log had it, its entry was retried for good.
- **Fix:** a snapshot loads with that draft incomplete, and the leader abandons the publish. A sole origin applies its log without the publishes that it never commits
  ([design](../catalog-on-disk.md#lost-pages)).
- **Cost:** that takes 3 s, and ends the origin's other open publishes.
- **Remains:** [L770](l770-replay-needs-lost-page.md).
- **Test:** `L611`, also with a later commit and with three origins; the seeded tests in `state/tests/lost_pages.rs`.
