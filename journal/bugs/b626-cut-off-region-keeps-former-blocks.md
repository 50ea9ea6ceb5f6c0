# B626: a cut-off region keeps the former blocks

- **Found by:** an independent test (a model).
- **Symptom:** `block` and `unblock` exit with 0, while that region goes on serving the blocked client or resetting the unblocked one.
- **Cause:** blocks take no `Prepare`, and the command does not wait for read groups as `revoke` does.
- **Fix:** after the change, both commands ask an origin to wait for the read groups. If one is silent, they fail and name it, as `revoke` does.
  That is a request of its own: a failure of the change's request is retried, cancelled and reported as "nothing was changed".
- **Rejected:** a `Prepare` would prevent any block while a region is cut off.
- **Cost:** one more request for each command. An origin of release 0.5.0 lacks the route, and then nothing is checked.
- **Test:** `scripts/test-regressions B626`.
