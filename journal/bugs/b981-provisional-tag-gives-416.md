# B981: `curl -f -C - --etag-compare` failed with a complete copy behind a proxy

- **Found by:** a test of the fix of [W74](w74-proxied-first-download-keeps-tag.md) (a model). No release has the bug.
- **Symptom:** every run after a complete download got 416 and exited with 22. Release 0.5.0 answers 304.
- **Cause:** a provisional tag never matched, so the range was evaluated.
- **Fix:** the current version's provisional tag matches if the range starts at the file's end, which shows that the copy is complete. The 304 has the real tag.
- **Cost:** none.
- **Test:** `B981`, which also requires that a shorter copy is resumed.
