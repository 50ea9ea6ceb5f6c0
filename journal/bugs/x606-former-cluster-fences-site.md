# X606: a forced recovery of the former cluster stopped the deletions of the site

- **Found by:** an independent test (a model).
- **Symptom:** the site kept taken-down content for good, and the former cluster could delete objects that the site needed.
- **Cause:** the marker ordered clusters by their epoch, whereas edges compare the replacement epoch first.
- **Fix:** a second key has both epochs of the owner, and a replaced cluster writes neither key. The first key keeps its format for release 0.5.0. If a replaced cluster of that release has raised it, `store resume-collection` takes it back.
- **Cost:** one more GET in each check of the marker.
- **Test:** `scripts/test-regressions X606`.
