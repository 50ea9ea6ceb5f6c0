# B631: DNS can keep an edge's former address (open)

- **Found by:** an independent test (a model).
- **Symptom:** after `edges set`, DNS named only the dead address while the first origin by name was cut off from the quorum.
- **Cause:** origins are ranked by the roster's version, which a placement does not advance.
- **Untried remedy:** rank them by a version that covers placements.
- **Test:** `scripts/test-regressions B631`, an expected failure.
