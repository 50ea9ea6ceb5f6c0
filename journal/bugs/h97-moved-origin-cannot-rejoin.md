# H97: One of three origins could not be replaced at a new address

- **Found by:** the runbooks tester (a model). Release 0.3.0 fails too.
- **Symptom:** `restart` of the other two was refused for lack of a quorum, and a stop and start stopped the site.
- **Cause:** an origin read `origins` only at its start, and the replacement cannot join until the leader has its address.
- **Fix:** `reload`, and a request to `restart`, make the running process adopt each changed address once that origin answers there.
- **Rejected:** adopting it at once. A refused restart with a mistyped address would then cut the running process off.
- **Limits:** until the leader has the address, a follower's `restart` is still refused, so the manual says to reload first. Edges and the
  status page need a restart, as for any other change of their files.
- **Cost:** one connection attempt a second for each changed address that does not answer.
- **Test:** `H97`, which fails without the fix.
