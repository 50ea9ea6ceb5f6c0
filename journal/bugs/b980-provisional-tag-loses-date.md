# B980: `curl -R -z --etag-compare` lost the file's date behind nginx

- **Found by:** a test of the fix of [W74](w74-proxied-first-download-keeps-tag.md) (a model). No release has the bug.
- **Symptom:** behind a default nginx, or over HTTP/1.0, the second run got no `Last-Modified`. The copy got the client's time and was downloaded at every run.
- **Cause:** a provisional tag counted as another version's, for which the origin omits a date that equals the copy's.
- **Fix:** the current version's provisional tag is not outdated if the copy has that version's date, as behind a proxy that names itself.
- **Cost:** a cut in the very second of that date is no longer repaired on these routes ([W983](w983-dated-cut-copy-behind-proxy.md)).
- **Test:** `B980`.
