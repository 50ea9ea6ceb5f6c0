# B17: `get` had wrong exit codes

- **Found** by the clients tester (a model). A redirect loop and a redirect to `http://` gave 2, and a missing `--output` gave 1.
- **Cause.** The site's redirects shared the error of an invalid argument, and the usage error had no code.
- **Fix.** Redirects have their own error, with code 7. The missing option gives 2.
- **Cost.** None.
- **Test.** `tests/regressions/digest_mode/test_get_exit_codes_for_redirects_and_usage.py`.
