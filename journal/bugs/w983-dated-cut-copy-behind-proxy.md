# W983: behind a proxy, `curl -z --etag-compare` can keep a cut copy (open)

- **Found by:** a test of the fix of [W74](w74-proxied-first-download-keeps-tag.md) (a model). Release 0.5.0 fails too.
- **Symptom:** the run after a cut exits with 0 and keeps the prefix, if a cache has the file or the cut was in the second of the file's date.
- **Cause:** curl discards a response whose date is not after its copy's. A cache sends the date of its entry in place of curl's, so in both cases the origin sees a copy with the file's date.
- **Why it stays:** a complete copy sends the same request and needs the date ([B980](b980-provisional-tag-loses-date.md), [W70](w70-copied-file-gets-no-date.md)).
- **Test:** `W983`, an expected failure.
