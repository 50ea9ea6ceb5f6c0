# B631: DNS can keep an edge's former address

- **Found by:** an independent test (a model).
- **Symptom:** after `edges set`, DNS named only the dead address while the first origin by name was cut off from the quorum.
- **Cause:** origins are ranked by the roster's version, which a placement does not advance.
- **Fix:** an origin that hears from a leader adds 1 to the version that it gives DNS servers, and so wins the tie. Counting placements would change the replicated state, and the log index cannot be compared with the versions of release 0.5.0. DNS servers of that release gain too.
- **Cost:** none.
- **Test:** `scripts/test-regressions B631`.
