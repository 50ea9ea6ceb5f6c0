# W73: `curl -z` keeps an old version behind squid (a limit)

- **Found by:** the validators tester (a model). Release 0.3.0 fails too.
- **Symptom:** without `-R`, curl discards a new version whose date precedes its download of the old one, and exits with 0.
- **Cause:** squid sends its entry's date in place of curl's, so W49's fix does not omit `Last-Modified`.
- **Why it stays:** it is the open part of [W60](w60-dated-and-tagged-copy.md), which records the failed attempt. `curl -R -z` causes the same
  request and needs the date. Dating every replaced file by its publish would take modification times from all mirrors.
- **Test:** `W73`, expected to fail.

The remaining case gives the same wrong result against nginx 1.22.
