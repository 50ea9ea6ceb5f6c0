# B24: `wget -N -c` failed on a complete, current copy

- **Found** by the downloads tester (a model). For a file that was once replaced, each repetition exited with 8. No release has the bug.
- **Cause.** wget sends `Range: bytes=SIZE-` and the exact date. The fix of W24 withheld the 304, so the resume guard answered 412. Listings had the same defect.
- **Fix.** A range that starts at the content's length shows that the copy is complete, so a matching date gets 304.
- **Listings.** Since [W47](w47-wget-mirror-stops-at-304.md) a complete copy gets 200. Its length is compared once the origin has measured the listing, a slice at a time, so long listings work too.
- **Test.** `scripts/test-regressions B24`; `wget_revalidates_only_a_complete_listing`.

## Limit: 412 at an unchanged URL to which over 1,024 others redirect

A request examines at most 1,024 aliases ([W5](w5-moved-redirect.md)), and beyond that assumes a change. Without the limit the range got 206,
but with 15,000 redirects each request took 49 ms of an origin's worker, which is [X34](x34-home-redirects-slow-ranges.md) again. Caching the
result would not bound that: a publish can invalidate it, and redirects of prefixes give every file its own aliases. The last case is expected to fail.

nginx serves the range, and would also join the versions of an alias that has changed. The 412 is a visible refusal, and `verifies_ranges` or `resume_guard` lifts it.
