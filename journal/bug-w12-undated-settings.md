# W12: a redirect that release 0.2.0 removed left no guard

- **Found** during development; the clients tester (a model) scripted it. `curl -L -C -` joined two versions after the upgrade.
- **Cause.** Catalog format 2 recorded no redirects.
- **Fix.** Every URL of a site that has had settings in that format is guarded. From format 4 on, a later update keeps a record of that.
- **Cost.** Such a site refuses ranges without a validator everywhere, unless `resume_guard` limits that.
- **Test.** `tests/regressions/clients/known_k8_redirect_removed_before_upgrade.py`; `settings_from_the_second_format_guard_every_url_after_later_updates`.

## Open

Dates do not advance, so `curl -z` can keep such a redirect's file. Advancing them would void every validator of the site, which an upgrade must
keep (`data_directories_and_credentials_of_the_second_release_open_whole`). If release 0.3.0 has replaced the settings, no record of the earlier ones exists.

`tests/regressions/clients/redirect_removed_before_upgrade_keeps_date.py` shows it, and is expected to fail.
