# L23: `dev` overwrote a site's directory

**Found by:** the monitoring tester (a model).

**Symptom:** `dev --state-dir` on a directory from `init` replaced or deleted 14 of its 27 files, private keys among them.

**Cause:** It compared only the number of origins.

**Fix:** Before any change, `dev` refuses a directory that lacks its own site CA and has an entry with one of the names that it
writes. It now writes that CA first, so an interrupted first run stays usable.

**Rejected or left:** A new marker file would have refused the directories of 0.3.0, and requiring an empty directory those that
also hold a log.

**Cost:** None.

**Test:** `scripts/test-regressions L23`, whose scripts fail on 0.3.0.
