# B52: an origin did not notice that a quickly lifted takedown had deleted its copy

- **Found by:** reading, by a model. A unit test confirmed it; it was not run on a cluster.
- **Symptom:** until a request or the next audit, the origin neither repaired the blob nor reported it as missing, so `/ready` counted its copy.
- **Cause:** the inventory compares the takedowns of two states. If one round of repair spanned the takedown and its lift, they were equal.
- **Fix:** the deletion of a taken-down blob reports it as damaged, so the next listing examines it. That replaces a set which only publishes read.
- **Cost:** none.
- **Test:** `blob_is_missing_if_no_listing_saw_its_takedown` in `crates/replication/src/inventory.rs`.
