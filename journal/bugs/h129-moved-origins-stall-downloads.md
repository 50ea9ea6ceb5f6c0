# H129: moving the origins stalled a replaced edge's downloads

- **Found by:** the procedures tester (a model).
- **Symptom:** after three origins had moved one after another by the manual's steps, an uncached download stalled at 10 MiB.
- **Cause:** a configured address overrides the announced one, and a replaced process kept the addresses with which it had started.
- **Fix:** it takes new and changed entries of `origins` from the file, which it already reads every second for the credential. An invalid file changes nothing.
- **Rejected:** also dropping the entries that the file omits. A replaced origin process may still serve downloads there, and the cluster announces removals.
- **Failed attempt:** applying an address without a check ([H132](h132-refused-file-reaches-replaced-edge.md)).
- **Limit:** replaced processes of release 0.3.0 keep the old addresses.
- **Test:** `H129`, which fails without the fix.
