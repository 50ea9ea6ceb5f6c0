# W51: `curl -z` with another `User-Agent` kept the old version

- **Found by:** the archives tester (a model).
- **Symptom:** [W49](w49-curl-discards-new-version.md) remained with `--user-agent`.
- **Cause:** curl was recognized only by that field.
- **Failed attempt:** recognizing `Accept: */*` too. The scopes tester (a model) replaced that as well.
- **Fix:** the date is omitted for every client. A URL's dates only increase, so a later `If-Modified-Since` already shows that the
  client dates its copy in another way.
- **Twin:** `wget -N --no-use-server-timestamps` kept an old version of the same size.
- **Cost:** a client that repeats a download which was cut within 2 minutes of the publish gets no date either, so its later checks get 200.
- **Test:** `W51`, which fails without the fix.

## A download of the old version that ends over 2 minutes after the publish

Its check is the same request as that of a copy of the new version. curl therefore gets no `Last-Modified` whenever its `If-Modified-Since` is later.
It is recognized by its name, or by `Accept` without `Connection` and without another known name. wget, apt, pacman and dnf keep the date, or they
would never learn it after a change of mirror.

The cost is real: such a curl downloads the file at every run, with `-R` too until its copy is deleted once. With nginx it aborts after the head.
`discards_older_response = false` restores that, and the bug.
