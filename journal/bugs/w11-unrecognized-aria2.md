# W11: an unrecognized aria2 joined two versions

- **Found** during development; the clients tester (a model) scripted it. aria2 with another `User-Agent` and no `Want-Digest` fetched a missing first segment from a later version.
- **Cause.** That request has no `Range`, and only recognized clients got `Digest`.
- **Fix.** Every 200 and 206 of a file has `Digest` if the catalog has its SHA-256. A file that release 0.1.0 stored has none, and is
  hashed only for a recognized client, so that no other waits.
- **Cost.** 62 bytes in each head.
- **Test.** `tests/regressions/clients/test_aria2_joins_versions.py`.
