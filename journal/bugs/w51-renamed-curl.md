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

## Open: a download of the old version that ends over 2 minutes after the publish

Its check is the same request as that of a copy of the new version. Omitting the date there too was tried for
[W48](w48-rerun-keeps-incomplete-file.md): `curl -z` then downloads the file on every run. The case with `--slow` is expected to fail.
