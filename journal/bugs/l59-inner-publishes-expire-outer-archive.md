# L59: an inner archive's publishes left the outer one no history

- **Found by:** the audit tester (a model). Release 0.3.0 fails too.
- **Symptom:** after 16 publishes of `/debian/security` and a bad one of `/debian`, no earlier generation held `/debian`.
- **Cause:** the inner generations counted among the newest of `/debian`, but were narrowed to `/debian/security`.
- **Fix:** a generation is narrowed to the outermost archive that still retains it, and again when that one no longer does.
- **Rejected:** not counting them. The manual has always included them in the outer archive's generations. An idle front page at `/` would also keep 16 old copies of
  every mirror for good, because a generation cannot be narrowed to a prefix without its inner archives.
- **Cost:** up to 16 generations of an inner archive keep the outer one's files of their time. A removed inner archive's files stay until the outer one expires them ([B80](b80-removed-inner-archive-keeps-files.md)).
- **Tests:** `L59` and `each_archive_keeps_its_own_history`, which fail without the fix.
