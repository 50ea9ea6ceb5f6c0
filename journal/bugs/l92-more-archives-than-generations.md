# L92, B130, B131: sites with very many archives

- **Found by:** an independent test (a model) of archives as records. No release has it.
- **L92:** each archive's current version is charged to `max_generations`, so with 2,000 archives the busiest loses each earlier version at once. `ls -R` and `rollback --prefix /` of the eighth-newest generation were refused, which 0.4.0 accepts.
- **B130:** the view of a format 6 catalog converts generations times archives after each commit: 0.5 s with 200 archives and 4.8 s with 2,000, in the development profile.
- **B131:** by reading, a generation stays while any archive lists it, so shared ones are bounded only per archive.
- **Fix:** [the limit applies to each archive, and thins by age](../publish-rate.md#history). The site's bound counts versions, shared or not. The view examines only the archives in which two neighbouring trees differ.
- **Also fixed, from reading:** the view moved commit times back to the latest date, so a publisher's slow clock shortened `minimum_retention` in a mixed cluster.
- **Tests:** `L92`, `B131`, `random_histories_cover_the_retention_within_their_limits`, `commit_in_one_of_many_archives_lists_only_that_one_as_changed` and `view_of_the_sixth_format_keeps_commit_times_that_a_slow_publisher_precedes`.
