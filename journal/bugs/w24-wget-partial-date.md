# W24: `wget -N` kept a truncated file

- **Found** by the connectors tester (a model). A download that was cut in the second of `Last-Modified` got 304 on every later run.
- **Cause.** wget sends the partial file's own modification time.
- **Fix.** wget gets 200 unless the date is over 310 s (65 minutes in a burst; see W35 and H78) before the file's publish. It then compares the date and the size itself.
- **Cost.** For such files and for listings, each check by wget starts a body and loses its connection. After a loss of history that is every file.
- **Test.** `scripts/test-regressions W24`; `wget_revalidates_a_date_from_before_the_publish`.

## Limit: a client's clock that is over 5 minutes behind

The cut must fall into the one second in which that clock shows the file's date. The next request then equals that for a complete copy, so only
a 200 for every check of every file covers all clocks. A margin of 61 minutes was tried, and caused [H78](h78-wget-check-causes-fill.md):
110 MiB of fill and some 503s for one check of 40 current files. The margin is now 5 minutes instead of H78's one.

**Second failed attempt:** a build answered wget's checks with the head of a 200 and no body. That avoided the fill, and the run with the cut copy exited with 4.
But a check of 500 current files took 500 connections instead of one, and 492 kB from the origin instead of 75 kB. `curl -R -z` and Python with wget's
`User-Agent` failed for a current copy. Sending the body to a client that stays, which was not built, would have them download every file at each check.

No response satisfies both copies, whose requests are identical: HTTP-4 requires 304 for the complete one, and wget keeps the cut one after any 304.
The case with an offset of 3,600 s is expected to fail.

The remaining case gives the same wrong result against nginx 1.22.
