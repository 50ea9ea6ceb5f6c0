# L52: a publish uploaded only 1,000 of the lost files

- **Found by:** the disks tester and a fixer (both models). Its first script, with 60 files, passed.
- **Symptom:** two origins had found 1,500 files lost. A publish through the third exited with 0, and 500 stayed lost.
- **Cause:** after the second fix of [L38](l38-rerun-confirms-single-copy.md), an origin checked only what it knew to be missing. Its peers tell it of 1,000 blobs at most.
- **Fix:** when a publish begins, it also checks its store for the blobs that any origin of a majority reports as missing.
- **Cost:** one round trip to a majority for each publish of a directory, and one `stat` for each reported blob.
- **Test:** `L52`.
