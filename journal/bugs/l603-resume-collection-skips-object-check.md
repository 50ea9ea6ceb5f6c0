# L603: after a restore and `store resume-collection`, a publish relied on objects that were gone

- **Found by:** an independent test (a model).
- **Symptom:** the publish exited with 0 and uploaded nothing, and its file got 503.
- **Cause:** publishes asked the bucket only while collection was suspended, although the scrub might not have finished. The end of the suspension also slowed that scrub.
- **Fix:** publishes ask for the objects of earlier clusters until a listing that began after the suspension is complete. The leader runs it without pauses, and records its end in the bucket.
- **Cost:** one more full listing after a restore, and once after the upgrade of a site that was ever restored or recovered.
- **Test:** `scripts/test-regressions L603`.
