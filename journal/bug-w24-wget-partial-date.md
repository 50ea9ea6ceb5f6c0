# W24: `wget -N` kept a truncated file

- **Found** by the connectors tester (a model). A download that was cut in the second of `Last-Modified` got 304 on every later run.
- **Cause.** wget sends the partial file's own modification time.
- **Fix.** wget gets 200 unless the date is over 310 s (65 minutes in a burst; see W35 and H78) before the file's publish. It then compares the date and the size itself.
- **Cost.** For such files and for listings, each check by wget starts a body and loses its connection. After a loss of history that is every file.
- **Test.** `tests/regressions/cases/w24.txt`; `wget_revalidates_a_date_from_before_the_publish`.

## Open: a client's clock that is over 5 minutes behind

The cut must fall into the one second in which that clock shows the file's date. The next request then equals that for a complete copy, so only
a 200 for every check of every file covers all clocks. A margin of 61 minutes was tried, and caused [H78](bug-h78-wget-check-causes-fill.md):
110 MiB of fill and some 503s for one check of 40 current files. The margin is now 5 minutes instead of H78's one.

Sending the head at once and admitting the body only if wget stays would avoid the fill. It was not built: each check would still cost a handshake,
and a refusal after the head could only cut the download. The case with an offset of 3,600 s is expected to fail.
