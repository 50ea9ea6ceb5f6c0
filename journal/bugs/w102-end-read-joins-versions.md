# W102: a read of a file's start or end can belong to a longer download (open)

- **Found by:** an independent test (a model).
- **Symptom:** a reader that has the trailer of one version gets the header of the next, as from nginx. A cache with slices of at most
  32 KiB cuts a replaced file, as in [W100](w100-slice-cache-cuts-file.md). Release 0.4.0 refused both requests.
- **Why it is open:** each is the very request of a client that reads only the header, which [B100](b100-header-read-is-refused.md) requires
  to be served. A guard for some time after each change would refuse those clients at random, and would not help the cache.
- **Workaround:** `downloads_segments = true` in a `client` table without `user_agent` restores 0.4.0's guard for a location.
- **Tests:** `test_header_read_joins_versions.py` and `test_slice_cache_cuts_replaced_file.py` in `tests/regressions/clients`.
