# B62: `export` omitted intact files if it was the first to read a corrupt one

- **Found by:** the disks tester (a model).
- **Symptom:** it exited with 1, omitted intact files and named no path.
- **Cause:** the fix of [B53](b53-export-after-lift.md) asked for the lost files only before the download.
- **Fix:** after a failed download, `export` asks again, and continues if more files are lost.
- **Cost:** if the origins stop answering, it fails after twice its timeout.
- **Test:** `B62`.
