# H619: a follower without a link to the leader refuses everything (open)

- **Found by:** an independent test (a model).
- **Symptom:** after the next write, that follower answers 503 although it reaches the third origin, and `status` wrongly blames an unreachable majority. Edges with other origins leave it.
- **Cause:** the leader hands over only if no origin, or a whole read group, has lost it.
- **Untried remedy:** hand over to a voter that reaches more members than the leader.
- **Test:** `scripts/test-regressions H619`, an expected failure.
