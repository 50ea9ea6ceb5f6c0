# B67: `proxy` sent a trailer to an nginx that drops it

- **Found by:** the retention tester (a model). No release has the bug.
- **Symptom:** `curl --etag-compare` downloaded at every run.
- **Cause:** W59's fix recognized an intermediary only by `Via`.
- **Fix:** it uses the site's list of fields.
- **Cost:** none.
- **Test:** `B67`, which fails without the fix.

## Open again

[W74](w74-proxied-first-download-keeps-tag.md)'s fix withholds the tag from every intermediary, because a tag in the head validates a cut copy. The case is now expected to fail.

Considered since: a provisional tag that `proxy` accepts once it has sent the whole body. nginx buffers that body, so a download that is cut behind it looks complete to `proxy`, and W74 would return.
A complete and a cut download leave curl with the same tag and the servers with the same record, so any rule that gives the first 304 also keeps the second.
