# H27: axel never finished a guarded file

- **Found by** the clients tester (a model). axel made 40 handshakes a second and wrote nothing.
- **Cause.** Its probe, `bytes=0-`, got 206 and its segments 412, which it repeats without limit.
- **Fix.** At a guarded URL the probe gets 412 too, so axel ends at once with that error. With `?version=` it is not guarded.
- **Wrong guess.** Answering the probe with 200 makes axel use one connection. But against a test server that did so, axel 2.17.11 exited 0 with a
  prefix after a cut. A redirect to `?version=` would validate a later run's old state file.
- **Cost.** Availability gave way: `axel -n 1` is refused at such URLs too. An axel with another `User-Agent` still repeats its segments.
- **Test.** `scripts/test-regressions H27`.

## Still open

`test_segment_downloaders_never_finish.py` is the expected failure for axel with another `User-Agent`.
