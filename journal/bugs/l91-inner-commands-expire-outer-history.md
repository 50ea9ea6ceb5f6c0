# L91: an inner archive's commands used up the outer one's history

- **Found by:** an independent test (a model) of archives as records. No release has it.
- **Symptom:** after 12 cycles of a publish and a removal of `/pub/nightly/build`, `/pub` could not be rolled back.
- **Cause:** each command changed whether `/pub/nightly` was an empty directory of `/pub`, so it was listed and charged as a generation of `/pub`.
- **Fix:** only the archives in a command's scope list its generation. Ended archives count toward the limit, and a prefix has at most 16 components; those two limits come from reading, and have no test.
- **Test:** `L91`.
