# L33: `get --output /dev/fd/3` emptied the file that it should append to

- **Found by:** the packages tester (a model).
- **Symptom:** Even a 404 left the file of `3>>FILE` empty.
- **Cause:** W14's fix opened such a file again with `O_TRUNC`.
- **Fix:** It takes the descriptor's offset and `O_APPEND` from `fdinfo`, and truncates nothing.
- **Rejected:** Duplicating a numbered descriptor needs `unsafe`, or `pidfd_getfd`, which containers deny by default.
- **Cost:** None.
- **Test:** tests/regressions/cases/l33.txt, which fails without the fix.
