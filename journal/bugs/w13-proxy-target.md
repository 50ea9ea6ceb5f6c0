# W13: the proxy rewrote a request's path

- **Found by** the clients tester (a model). `/a\b` gave the file `/a/b`.
- **Cause.** The path went through `Url`, which replaces backslashes. It also resolves `..` before decoding and merging slashes, unlike the site.
- **Fix.** The proxy forwards the target as it arrived. The client escapes backslashes in `Location`, and `get` in its argument. There is no cost.
- **Test.** `tests/regressions/digest_mode/test_proxy_serves_another_path.py`.
