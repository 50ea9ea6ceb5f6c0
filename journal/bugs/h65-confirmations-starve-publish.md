# H65: Publishes without changes starved an overlapping job

- **Found by:** the consumers tester (a model).
- **Symptom:** beside a frequent, unchanged publish at `/` that excluded `/debian`, a slower one at `/debian` exited with 3 on every run.
- **Cause:** since [L16's fix](l16-unchanged-publish-undone.md), a confirmation conflicted with every overlapping prefix.
- **Fix:** it records up to 4 KiB of paths that it has not compared: the excluded ones and, without `--delete`, the archives that its source
  lacks. If it has not compared all of another publication's prefix, that one conflicts at its commit, and only if it changes a compared
  path. That also covers a frequent job inside a slow one's prefix.
- **Rejected:** letting a job ignore confirmations after some lost attempts would reopen L16.
- **An archive's first publish** still lost, because only published paths were recorded. The publisher now also records the paths that its
  anchored patterns spell out, such as `/debian`.
- **Open:** without `--delete`, a confirmation still conflicts with a job that it does not exclude in that way, if that job has the same prefix or
  publishes a new archive. Recording the compared paths instead would work only for a source of up to 4 KiB of names. Making the confirmation
  wait for a job that has lost would stall it for that job's whole upload, and two unchanged jobs for each other.
- **Cost:** one more log entry for such a publish, and a new field in catalog format 5. The 16,384 confirmations that the catalog keeps take at most 8 KiB of paths each.
- **Test:** `H65`, which fails without the fix; `confirmation_conflicts_only_with_changes_of_paths_that_it_has_compared`;
  `oldest_confirmation_is_discarded_with_the_drafts_that_depend_on_it`.

## Catalog format 7

Without `--delete`, a confirmation also records the subtrees that it did compare, refined from the top while they fit in 4 KiB. It conflicts only
with changes there. A source with more than about 100 top-level names still counts as its whole prefix.

## Footprints

[Every commit records what it has compared and changed](../publish-rate.md#conflicts), in up to 128 KiB each, so the limit is about 3,000 top-level names.
`slow_job_commits_beside_a_source_with_thousands_of_names` has 2,000.

## Claims

Past that limit, the job that loses twice [claims its paths](../claims.md), and the confirmations wait for it. The two objections above no longer hold: a claim is released
for a long upload, and claims are granted in order. `H65 --confirmations` has 4,000 names.
