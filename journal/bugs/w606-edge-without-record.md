# W606: an edge without the site's record followed a test cluster

- **Found by:** an independent test (a model).
- **Symptom:** `enroll` ran in a directory without the record that `bootstrap` writes. The edge heard a listed test cluster first, and served its content for good.
- **Cause:** `enroll` silently copied nothing, and a node without a record trusted the first answer.
- **Fix:** any command now makes the record, and `enroll` asks the origins if it has none. A node that still starts without one relays nothing before its first accepted report, and accepts only a declared replacement or a cluster that has more than half of its listed origins as members.
- **Rejected:** failing in `enroll`. Scripts that enroll every node before `bootstrap` would break, and nodes that are already enrolled would gain nothing.
- **Cost:** such a node refuses a site that has shrunk to half of its list, until the list is corrected; its log and `doctor` say so. [W791](w791-test-cluster-has-most-listed-origins.md) remains.
- **Test:** `W606`, with and without an answer to `enroll`.
