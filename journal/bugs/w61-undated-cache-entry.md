# W61: since W60's fix, squid's entries could lack a date

- **Found by:** the pipelines tester (a model). No release has the bug.
- **Symptom:** `wget -N` and `curl -R -z` behind squid dated their copies by the download, and kept an old version.
- **Cause:** that fix omitted the date for shared caches and in 304s too.
- **Fix:** it applies only to a tag of another version, without a proxy.
- **Cost:** W60 remained behind a proxy that names itself, until [W63's fix](w63-anonymous-cache.md).
- **Test:** `W61`, which fails without the fix.
