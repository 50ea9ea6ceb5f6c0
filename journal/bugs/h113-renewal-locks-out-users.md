# H113: L46's fix locked users out of a shared credential

- **Found by:** the successors tester (a model).
- **Symptom:** after a group member's renewal the owner could not read the certificate, and one that was linked into a read-only directory expired.
- **Cause:** the mode was narrowed although the owner could not be kept, and only the symlink's target was written.
- **Fix:** the group is kept on its own, the mode narrows only with the owner, and a symlink is replaced if its target cannot be.
- **Cost:** none.
- **Test:** `H113`, which fails without the fix.
