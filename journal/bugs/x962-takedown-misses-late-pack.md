# X962: a takedown missed a pack that was written during it

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** the content stayed in a retired pack, with a healthy `status`. Only `store.deletion_delay` would have removed it.
- **Cause:** the search looked at new objects only while a taken-down blob had a location. A repacking recorded its pack just before the purge's release, which removed that location before the next search.
- **Fix:** the search also looks at them if such a location existed at the previous search.
- **Cost:** one more scan of the open epochs for each takedown.
- **Tests:** `scripts/test-regressions X962`, and `search_finds_a_late_object_with_a_taken_down_member`.
