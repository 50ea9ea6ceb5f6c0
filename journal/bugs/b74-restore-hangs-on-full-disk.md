# B74: `restore` retried for ever on a full disk

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** if the content fitted but the catalog did not, it logged an error each second and never exited.
- **Cause:** it writes through an origin's storage, which retries without limit.
- **Fix:** it exits with the first write error, and leaves no catalog.
- **Cost:** none.
- **Test:** `B74`, which fails without the fix.
