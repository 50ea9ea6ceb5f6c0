# B431: An object that was recorded after a takedown's purge stayed in a large bucket

- **Symptom:** found by reading. On a site with more than 131,072 files, taken-down content could stay in the bucket, unserved, until the collection's cursor reached it:
  up to 64 hours at 50 million files, instead of one round.
- **Cause:** `store move` or an upload reads a blob, a takedown commits and is purged, and only then is the object recorded. No release names that blob, and the
  search for taken-down members ran only until the purge.
- **Fix:** each round repeats that search for the epochs that were open in the previous round, since only those can have new objects.
- **Test:** the unit test in `bucket/collection/takedowns.rs` covers the selection. No test runs the race on real processes.
