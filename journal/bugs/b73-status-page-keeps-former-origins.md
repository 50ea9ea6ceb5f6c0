# B73: the status page kept a removed or moved origin

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** until their restart, the other origins' pages reported that it could not be reached, and `origins list` showed its old address.
- **Cause:** both used the list that the process had read at its start.
- **Fix:** they use the members, at their current addresses.
- **Cost:** none.
- **Test:** `B73`, which fails without the fix.
