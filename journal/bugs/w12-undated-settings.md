# W12: a redirect that release 0.2.0 removed left no guard

- **Found** during development; the clients tester (a model) scripted it. `curl -L -C -` joined two versions after the upgrade.
- **Cause.** Catalog format 2 recorded no redirects.
- **Fix.** Every URL of a site that has had settings in that format is guarded. From format 4 on, a later update keeps a record of that.
- **Cost.** Such a site refuses ranges without a validator everywhere, unless `resume_guard` limits that.
- **Test.** `tests/regressions/http_semantics/test_redirect_removed_before_upgrade.py`; `settings_from_the_second_format_guard_every_url_after_later_updates`.

## Dates

`curl -z` and `wget -N` kept such a redirect's file if the URL's own file had an earlier date, and every client got 304 if it had the same one.

| Option | Result |
|---|---|
| Omit `Last-Modified` if `If-Modified-Since` lies between the file's date and the first commit in format 6 | Release 0.4.0. It kept every validator, and missed equal dates, which reproducible builds make common. It now applies only until the migration |
| No date from before the upgrade validates | An unchanged file would never get 304 again |
| Record a loss of history | It also ends `immutable` under a root, and renumbers the generations |
| **The migration to format 7 sets a minimum date for every file of such a site** | Chosen. Downstream mirrors that compare dates fetch everything once; `ETag`s stay |

This overrides the rule that an upgrade keeps validators, because a date that may be another file's is none. A redirect to another server is now guarded on
such a site too. The cases of `test_redirect_removed_before_upgrade_keeps_date.py` check the date itself: they had begun to pass only because curl gets no
`Last-Modified` that it would discard.

## The limit: settings that release 0.3.0 has replaced

Format 3 deletes the only record that format 2 had settings. `redirect_that_format_3_has_forgotten_is_guarded_once_it_is_applied_again` builds one catalog
with such a redirect and one that never had settings before format 3, and their snapshots are equal byte for byte. Nothing that reads the catalog can tell
them apart. The log could, but origins compact it at different times, so they would diverge.

The only automatic remedy treats every site that has settings and has run 0.3.0 as affected: all of its files would be transferred again, and `wget -c` would
get 412 at every URL for ever. The operator knows the redirect, though, and applying and removing it once records it exactly. docs/upgrading.md has that
step; `--through-0.3 --reapplied` tests it, and `--through-0.3` alone is expected to fail.

Another server also cannot be stopped from answering 304 to a copy from before an unrecorded redirect, unless every redirect to it refused all earlier dates.
