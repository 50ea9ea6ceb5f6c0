# X1: `revoke` left a publisher valid

**Found by:** the operations tester (a model).

**Symptom:** `revoke --force`, repeated after a failure, exited with 0 and revoked only the origin of that name. With an edge of
the same name, it revoked only the edge.

**Cause:** `--force` applied only to an unknown name, and the first attempt had made the name known in one role. `revoke` also did
not read `issued_certificates/`.

**Fix:** `--force` always covers every role, the publisher's first. The records count as knowledge, so a name with two roles is
refused without `--role`. The output names the role unless it is a publisher's.

**Rejected or left:** One replicated command for all roles would need a new route and catalog format. It adds nothing: exit 0
follows only the last role, and a repeat covers them all.

**Cost:** `--force` without `--role` now fails for the name of a member origin, after it has revoked the other roles.

**Test:** `scripts/test-regressions X1`, whose scripts fail on 0.3.0.
