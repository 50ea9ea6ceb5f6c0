# L770: a logged entry that needs a page which every origin has lost stops the site (open)

- **Found by:** a review of the fix of L611 (a model).
- **Symptom:** a publish is confirmed, a page that it has replaced is damaged on every origin, and all restart before their next snapshot. Every path then gives 503 until a backup is restored.
  With several origins, an uncommitted publish in the log does the same. So can an entry that a leader of 0.5.0 has logged, or one of two [concurrent commits](l941-concurrent-commits-need-lost-page.md).
- **Cause:** the log has commands, and their effect depends on the page.
- **Narrowed:** a change is now in the snapshot file within a minute (but see [L940](l940-large-publish-stops-periodic-saves.md)). Before, a quiet site could keep it only in the log for weeks.
- **Why it stays:** without the page, neither the commit's result nor its checks can be computed, and skipping it would drop a confirmed publish. Skipping an uncommitted one on several origins needs a durable promise from
  each that it has not applied the entry. Writing each command's pages before its confirmation would end it, at a page store's commit for each entry. That was not built.
- **Test:** `L770` is an expected failure, and `L770 --after-a-minute` passes.
