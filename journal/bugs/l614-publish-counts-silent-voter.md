# L614: a publish counted the copy of a silent voter

- **Found by:** an independent test (a model).
- **Symptom:** with one voter full and one stopped with a failed disk, a publish confirmed a file that had one copy.
- **Cause:** the exception that lets [a removal](h90-deletion-needs-copies.md) pass applied to every publish. The origin cannot tell them apart, because it counts before the publisher has a plan.
- **Fix:** a new request returns such blobs separately. The publisher fails if its source has one, unless the plan does nothing but withdraw paths; then it warns.
- **Cost:** with one voter full and another silent, a publish that adds a file, or changes nothing, fails. A publisher or origin of release 0.5.0 keeps the former rule.
- **Test:** `scripts/test-regressions L614`.
