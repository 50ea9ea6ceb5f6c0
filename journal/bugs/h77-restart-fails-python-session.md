# H77: A restart in place failed Python's requests on kept-alive connections

- **Found by:** the consumers tester (a model).
- **Symptom:** 6 to 11 of about 580 requests of `requests.Session` raised `ConnectionError`.
- **Cause:** H1's fix assumed that every client but wget repeats a request that crosses a close, so a drain closed their connections after 1 s of idleness.
- **Fix:** Python's libraries, and wget under another name, are treated like wget: their next response announces the close.
- **What remains:** A request that follows a pause of 15 s can cross the close, as at any idle timeout.
- **Cost:** An idle connection of such a client delays a drain, or the restart of one of several origins, by up to 15 s.
- **Test:** `scripts/test-regressions H77`, which fails without the fix.
