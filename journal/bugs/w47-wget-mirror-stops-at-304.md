# W47: A repeated `wget --mirror --continue` kept a truncated file

- **Found by:** the consumers tester (a model).
- **Symptom:** after a cut, the same command exited 0 with a truncated and a missing file.
- **Cause:** the top listing got 304, after which wget follows none of its links. nginx's listings have no date.
- **Fix:** wget gets 200 for a complete, current copy of a listing. It compares the date itself, keeps its copy and follows the links.
- **Rejected:** omitting `Last-Modified`. wget would then resume without a date, and always get 412.
- **Cost:** each such check starts a body and loses its connection.
- **Test:** `W47`, which fails without the fix.
- **Changed test:** `wget_revalidates_only_a_complete_listing` required the 304 that causes this bug. It requires 200 there, and still 412 for a partial copy.
