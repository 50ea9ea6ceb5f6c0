# H1240: a late `Prepare` delays a distant region's requests (open)

- **Found by:** the model that fixed H621, while measuring that fix.
- **Symptom:** 180 ms away with 0.5% loss, beside a large publish and 250 small ones, the slowest of 10,000 requests for an unrelated file took 0.6 s in one run of two. None was refused.
- **Cause (by reading):** a member of a read group waits 0.5 s for the group to apply a `Prepare`, and then acknowledges it anyway. The group's barriers wait for the rest of the entry's delay.
- **Failed attempt:** the wait was 0.25 s and covered only that member, with a maximum of 0.39 s in one run. Doubling it and including the partners did not remove the tail. A longer one exceeds the
  request timeout of a leader of release 0.5.0, which then fails the publish.
- **Untried remedy:** in catalog format 8, answer "not yet" and let the leader ask again.
- **Test:** `scripts/test-regressions --manual H1240`, an expected failure and a race.
