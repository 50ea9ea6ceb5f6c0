# W12: a redirect that release 0.2.0 removed left no guard

- **Found** during development; the clients tester (a model) scripted it. `curl -L -C -` joined two versions after the upgrade.
- **Cause.** Catalog format 2 recorded no redirects.
- **Fix.** Every URL of a site that has had settings in that format is guarded. From format 4 on, a later update keeps a record of that.
- **Cost.** Such a site refuses ranges without a validator everywhere, unless `resume_guard` limits that.
- **Test.** `tests/regressions/http_semantics/test_redirect_removed_before_upgrade.py`; `settings_from_the_second_format_guard_every_url_after_later_updates`.

## Dates

`curl -z` kept such a redirect's file, because it discards a response with an earlier date than its copy's. Advancing the dates would void every validator of
the site, which an upgrade must keep. So on such a site, a request whose `If-Modified-Since` lies between the file's date and the first commit in catalog
format 6 gets no `Last-Modified`. A client that dates its copies by their download fetches each once more, and repeatedly until that commit.
`tests/regressions/http_semantics/test_redirect_removed_before_upgrade_keeps_date.py` fails without this.

## Open

If release 0.3.0 has replaced the settings, no record of the earlier ones exists; that script's `--through-0.3` is expected to fail. If both files have the same date,
nothing tells their copies apart.
