# H22: an expired intermediate passed every check

**Found by:** the monitoring and operations testers (models).

**Symptom:** Every client failed after a successful `reload`. A `reload` that could not reopen a log exited 1, but had replaced
the certificates.

**Cause:** Only the leaf's dates were read. `Result::and` evaluated both steps of a reload.

**Fix:** The dates of every certificate but a self-signed root count, in `reload`, `restart`, `doctor`, `status` and the metric. A
reload stops at its first error.

**Cost:** A chain with an expired cross-signature is refused too, although some clients ignore it: an origin cannot know their
roots.

**Test:** tests/regressions/cases/h22.txt.
