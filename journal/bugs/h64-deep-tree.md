# H64: A deep tree failed to publish

- **Found by:** a tester (a model), as a lead; a developer (a model) reproduced it.
- **Symptom:** with 1,024 descriptors, chains of 250 directories gave "Too many open files". Release 0.3.0 published them.
- **Cause:** X5's fix held a descriptor for each level on each scanning thread.
- **Fix:** each directory is opened from the root's descriptor, a component at a time, and closed before its subdirectories are read.
  The scan's second pass finds a parent that has become private since.
- **Rejected:** `openat2` needs Linux 5.6. Opening by path and comparing inode numbers fails at automounts.
- **Cost:** one `openat` for each level above each directory.
- **Test:** `H64`, which fails without the fix.
