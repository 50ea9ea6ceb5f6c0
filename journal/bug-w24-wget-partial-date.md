# W24: `wget -N` kept a truncated file

- **Found** by the connectors tester (a model). A download that was cut in the second of `Last-Modified` got 304 on every later run.
- **Cause.** wget sends the partial file's own modification time.
- **Fix.** wget gets 200 unless the date is over 310 s (65 minutes in a burst; see W35 and H78) before the file's publish. It then compares the date and the size itself.
- **Cost.** For such files and for listings, each check by wget starts a body and loses its connection. After a loss of history that is every file.
- **Test.** `tests/regressions/cases/w24.txt`; `wget_revalidates_a_date_from_before_the_publish`.
