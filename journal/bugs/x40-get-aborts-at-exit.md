# X40: `get` aborted after it had printed its result

- **Found by:** the fault suite's seed 1, once. The ledger tester (a model) saw it once each in `publish` and `hold` (X43).
- **Symptom:** `get` printed its message for a 404, and then ended with SIGABRT instead of exit code 7. Release 0.3.0 does the same.
- **Cause:** the content connection's handshake still ran on another thread while `exit` ran AWS-LC's destructor. After that, a thread's first
  request for random bytes takes one lock for writing and then for reading; glibc reports the deadlock, and AWS-LC aborts.
- **Wrong guess:** the destructor of the jitter entropy source, which this build leaves out. 17,993 commands without injected delays never failed.
- **Fix:** every command and node flushes its output and ends with `_exit`, which runs no destructor.
- **Cost:** one more library, signal-hook, for a safe `_exit`.
- **Test:** `X40`, which fails without the fix.
