# X964: the other origins' outage confirmed the loss of the bucket

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** a site had moved to local disks, one origin named an empty prefix, and the others got 503 from the bucket. `store resume-collection` forgot every object, so a later takedown left its content there.
- **Cause:** any error of another origin's read of the marker counted as its absence.
- **Fix:** a new route tells absence from failure, and only absence confirms. `store move bucket` and the sweep use it too.
- **Cost:** the loss of a bucket can be accepted only once no origin runs release 0.5.0, whose reply does not tell the two apart.
- **Test:** `scripts/test-regressions X964`.
