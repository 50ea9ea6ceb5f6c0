# W12: a redirect to a directory dropped `?version=`

- **Found by** the clients tester (a model). `/docs?version=OLD` ended in 200 with the new index.
- **Cause.** Only redirects to files checked the parameter.
- **Fix.** Configured redirects and the one that adds a final slash share the check, against the index's or the listing's `ETag`. There is no cost.
- **Tests.** `tests/regressions/http_semantics/test_directory_redirect_drops_version.py`; `redirect_to_a_directory_checks_the_version_and_passes_it_on`.
