# W10: A path got another file's content

- **Found by:** the followups tester (a model).
- **Symptom:** on bindfs over two squashfs images, one architecture's paths had the other's content.
- **Cause:** files with equal device, inode number, size and times were taken for hard links.
- **Fix:** every path is read. Testing the link count would not suffice, since both files may have links.
- **Cost:** each hard link of a changed file is hashed.
- **Test:** `storage/test_repeated_inode_publishes_other_file.py`.
