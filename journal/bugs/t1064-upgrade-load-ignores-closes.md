# T1064: the load of the upgrade from 0.5.0 reused closed connections

- **Found by:** a developer (a model): `test_upgrade_to_format_8.py` failed 2 of 12 runs on a busy machine, each with one `reused: IncompleteReadError`.
- **Cause:** the test's client. It named no program, so a draining origin took it for one that repeats requests, and closed its connection right behind a large response.
  The client neither repeated the next request nor looked for that close before sending it.
- **Fix:** the client names itself wget, for which a drain lets no close cross a request, and like wget does not reuse a connection whose end has arrived. It still repeats nothing, and any failed request fails the test.
- **Test:** with a quarter of the files at 9 MiB, both clients ran side by side through 36 restarts in place, starting on 0.5.0. The old one failed 7 of 3,477 requests, and the new one none of 3,875.
