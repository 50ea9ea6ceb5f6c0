# B60: behind nginx, `curl --etag-compare` downloads at every run (open)

- **Found by:** the fields tester (a model). Release 0.3.0 passes.
- **Cause:** W48's fix sends the first tag as a trailer. nginx drops it, and without `X-Forwarded-For` or a like field its request looks like curl's own.
- **Why it stays:** undoing that fix would keep truncated files, which is worse. For such a download, curl 7.88 also ignores `--max-filesize`, and `--raw` saves the chunks.
- **Test:** `cases/b60.txt`, expected to fail.
