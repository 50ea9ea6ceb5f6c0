# H116: a failed publish of a confirmed file's copy blocked later deletions

- **Found by:** the disks tester (a model). No release has it.
- **Symptom:** with one origin full and one down, `publish --delete` exited with 1 after that failed publish.
- **Cause:** the full origin recorded as unconfirmed ([L38](l38-rerun-confirms-single-copy.md)) each retained blob that it lacked itself.
- **Fix:** it records only those that no answering peer has.
- **Cost:** one request to the peers for each uploaded pack with such blobs.
- **Test:** `H116`.
