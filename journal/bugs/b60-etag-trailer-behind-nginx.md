# B60: behind nginx, `curl --etag-compare` downloads at every run (a limit)

- **Found by:** the fields tester (a model). Release 0.3.0 passes.
- **Cause:** W48's fix sends the first tag as a trailer. nginx drops it, and without `X-Forwarded-For` or a like field its request looks like curl's own.
- **Failed attempt:** a build recognized nginx by `Connection` directly after `Host`, and sent the tag in the head. The case passed, but after a cut
  curl got 304 and kept half of the file. The case with `--cut` now checks that.
- **Why it stays:** nginx passes on only the head's tag, which curl saves before the body. So curl either gets none, or keeps truncated files, which is worse.
  For such a download, curl 7.88 also ignores `--max-filesize`, and `--raw` saves the chunks.
- **Test:** `B60`, whose first case is expected to fail.

A provisional tag in the first head, and the real one in the second, would pass both cases but only move the fault to the second download, so it was not built.
`saves_etag_early = false` gives nginx's behaviour, and the case with `--override` tests it.
