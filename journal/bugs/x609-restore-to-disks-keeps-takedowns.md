# X609: after a restore to disks, no takedown reached the bucket

- **Found by:** an independent test (a model), after the warning of [X510](x510-restore-forgets-bucket.md).
- **Symptom:** the former objects stayed for good, and no command showed them.
- **Cause:** `restore` discarded the records of the bucket.
- **Fix:** it retires the objects and suspends collection, so takedowns reach them at once and the rest goes after `store resume-collection`. The bucket may be lost, so that command forgets the objects if no origin finds the site in it.
- **Cost:** none.
- **Test:** `scripts/test-regressions X609 X510 X744`.
