# H9: a silent first name server stopped all new connections

**Found by:** the libraries tester (a model).

**Symptom:** With lookups that took 5 s, restarted origins never found each other, and commands failed.

**Cause:** The lookup ran inside timeouts of 1 to 5 s, and its result was discarded with them. Only the first address of a name
got any time.

**Fix:** One lookup per name runs on its own thread, and its result is kept. A connection waits 100 ms for a refresh and otherwise
uses the last addresses, which it tries 250 ms apart. Commands resolve the origins before their first request.

**Cost:** A command waits up to 12 s for the first origin's name to resolve (see B30).

**Test:** `scripts/test-regressions H9`, and the test in `crates/link/src/resolver.rs`.
