# H627: an origin without file descriptors cut every download

- **Found by:** an independent test (a model).
- **Symptom:** at its limit of open files, an origin answered 200 and cut each body, and the retries reached the same origin, although two others were idle.
- **Cause:** nothing noticed the limit before a response's head, a read was repeated elsewhere only for a missing or corrupt blob, and cuts do not move an edge's clients.
- **Failed attempt:** only repeating reads at other origins after I/O errors. All 12 downloads were still cut, since an origin at its limit cannot open a connection either. It stays, for connections that are already open.
- **Fix:** each relay tick opens one descriptor. While that fails, the origin tells edges that it does not accept connections, so they prefer other origins and move its downloads.
  A request for a blob that the worker has not served recently makes the same check, and waits for up to 5 s before a 503. All 12 downloads of the case now complete.
- **Cost:** two system calls for each such request, and for each tick of 500 ms.
- **Test:** `scripts/test-regressions H627`.
