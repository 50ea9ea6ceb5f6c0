# B24: `wget -N -c` failed on a complete, current copy

- **Found** by the downloads tester (a model). For a file that was once replaced, each repetition exited with 8. No release has the bug.
- **Cause.** wget sends `Range: bytes=SIZE-` and the exact date. The fix of W24 withheld the 304, so the resume guard answered 412. Listings had the same defect.
- **Fix.** A range that starts at the content's length shows that the copy is complete, so a matching date gets 304.
- **Open.** A listing of more than one slice (60 KiB) still gets 412, because its length is unknown when the status is selected. A 304 could keep a truncated listing, which is worse.
- **Test.** `tests/regressions/cases/b24.txt`; `wget_revalidates_only_a_complete_listing`.
- **Test of the open case.** `tests/regressions/clients/wget_timestamping_fails_at_long_listing.py`, expected to fail.
