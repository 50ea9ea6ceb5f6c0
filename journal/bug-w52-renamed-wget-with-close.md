# W52: `wget -N` with another agent and `Connection: close` kept a truncated file

- **Found by:** the scopes tester (a model). Release 0.3.0 passes.
- **Cause:** its fields resemble urllib's (W41, W46), so it got chunks. Without a length, a second run compares only the dates.
  Every earlier fix recognized wget by values, all of which its options can replace.
- **Fix:** the check of a copy is recognized by the order of the names, which no option changes: `If-Modified-Since`, any `Range` and
  `User-Agent`, `Accept`, `Accept-Encoding`, `Connection`. This replaces W50's rule, and also selects W24's 200.
- **Twin:** wget 1.20.3 sends `Host` before `Connection`, so with only `--user-agent` it resembled Java. The order ignores `Host`.
- **Cost:** a program that itself sets the condition, `User-Agent`, `Accept` and `Accept-Encoding`, last and in that order, gets the length again.
- **Tests:** `cases/w52.txt`, and the case with `--user-agent` in `cases/w24.txt`, which fail without the fix;
  `framing_is_chunked_only_for_clients_that_ignore_truncation`.

## Who else can send that order

The guess that urllib cannot was wrong: it passes on a program's fields in their order, and appends `Connection: close`. That request
equals wget's byte for byte. Any field that the program leaves to its library breaks the order:

| Library | Difference |
|---|---|
| urllib, `http.client` | The default `Accept-Encoding` and `User-Agent` precede the program's fields |
| requests, pip | `User-Agent` precedes the condition, and `Accept-Encoding` precedes `Accept` |
| Java | It adds no `Accept-Encoding`, and its `User-Agent` and `Accept` follow the program's fields |
