# L734: a copy with flipped bits counts until something reads it (open)

- **Found by:** a review of the recorded limits (a model).
- **Symptom:** two of three copies are corrupt, and a publish of the same source exits with 0 without an upload. The loss of the third copy then loses the file.
- **Cause:** the count of copies reads sizes. A flipped bit changes no metadata.
- **Why it stays open:** only a read of the content shows the fault, so a publish would have to read all unchanged files on a majority of the voters: 14 hours for 10 TB at 200 MB/s,
  against about a second now. A bit can flip right after that read, so even this would only narrow the window, as the scrub does at `publishing.scrub_rate`.
- **Considered:** reading only the copies whose status change time is new. It would pass the case, which writes the bit, and find no fault of a disk. A sample of a fixed size finds almost nothing in a real archive.
- **Test:** `scripts/test-regressions L734`, expected to fail.
