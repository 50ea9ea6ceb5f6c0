# L607: a removal list in UTF-16 removes directories that it does not name

- **Found by:** an independent test (a model).
- **Symptom:** `old` in UTF-16 without a byte order mark removes `/o`, `/l` and `/d`.
- **Cause:** Any NUL byte made NUL the separator.
- **Fix:** A list with NUL bytes is refused if it has a path of one byte and all of them at offsets of one parity, as UTF-16 has. So is one with an empty path after the first, or with lines of text after its last NUL, as a power loss leaves.
- **Cost:** `a\0b\0` is also UTF-16 for `ab`, so such a list needs `./a`. The message says so.
- **Test:** `scripts/test-regressions L607`, and the unit tests of `change_list.rs`.
