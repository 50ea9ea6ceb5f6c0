# W49: `curl -z` kept the old version of a lagging mirror's file

- **Found by:** the consumers tester (a model).
- **Symptom:** a client fetched the old version after upstream's change but before the publish. Each later run discarded the 200 and exited 0.
- **Cause:** without `--remote-time`, curl's copy has the time of its download, which was later than the new version's modification time.
- **Fix:** curl gets no `Last-Modified` if the path has had other content, and `If-Modified-Since` is after the file's date but less than
  2 minutes after the publish's. It then saves the body.
- **Rejected:** dating every replacement by its publish. Downstream mirrors would no longer get upstream's times.
- **Limit:** a copy whose download ended later than that, or in the very second of the new date, looks like one of the new version.
- **Cost:** such a client downloads a current file again if it got it within those 2 minutes.
- **Test:** `W49`, which fails without the fix.

The remaining case gives the same wrong result against nginx 1.22.
