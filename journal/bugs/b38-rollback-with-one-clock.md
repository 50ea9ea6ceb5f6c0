# B38: One wrong clock made `rollback` drop expiry times

- **Found by:** a tester (a model), as a lead; a developer (a model) reproduced it.
- **Symptom:** with the command's clock, or that of one origin of three, 4 days ahead, a path that had 3 days left returned for good.
- **Cause:** [L15's fix](l15-rollback-past-expiry.md) compared the times with the later of those two clocks.
- **Fix:** it compares them with the time that a majority's clocks would give the commit. An origin of release 0.3.0 does not report that.
- **Cost:** one round trip to a majority.
- **Test:** `B38`, which fails without the fix.
