# B72: a path that the settings had always hidden counted as a URL's earlier content

- **Found by:** the consumers tester (a model).
- **Symptom:** under a root, first content had the publish's date, and a resumption got 412. A redirect to another server answered an
  early `If-Modified-Since` with 412, where release 0.3.0 answers 301.
- **Cause:** `UrlHistory` asked whether the hidden path had ever held content, not whether it did while the URL led to it.
- **Fix:** a path counts only if it held anything before the date since which roots and redirects have led the URL elsewhere without a gap.
  The record of a removed path now has the epoch of its first content, which is the number of earlier changes of the settings, since replacing a hidden file would otherwise make it count.
- **Why not compare whole periods:** a URL that stopped counting as changed would return to an earlier date. The first date of a path
  never rises and the hiding date never falls, so one comparison is enough and its result is stable.
- **A wrong first design** used the last change of any of the URL's rules as the limit. Moving a root then made the hidden path count again,
  and a former alias, whose history ends at an earlier date, could have ignored content that it had served.
- **Content from before catalog format 7 still counts.** Release 0.4.0 has served the later date, and a later file could repeat it.
- **Cost:** 8 bytes for each change of the settings. A date in each removed path's record was tried first: at 32 and at 28 bytes, resident memory was 50 and 51 bytes
  a path, which `removed_path_keeps_under_50_bytes` forbids. The epoch fits into the date's unused bits, so the record keeps its 24 bytes.
  A rule that is removed and added again keeps only its last period, which errs toward the guard.
- **Tests:** `B72`; `hidden_path_counts_only_once_the_url_has_led_to_it`, `migration_keeps_the_date_that_a_hidden_path_has_given_a_url`, and 1,500 seeded
  histories in `paths_published_while_hidden_never_validate_other_content`.
