# H650: a restart in place failed a slow reader of Node's `fetch`

- **Found by:** an independent test (a model).
- **Symptom:** the download ended with "other side closed" although every byte had arrived. A reload of nginx does the same.
- **Cause:** the replaced process closed right after a response that had announced keep-alive.
- **Fix:** a drain does not close the connection of a client that names itself `node` or `undici`. That client closes it after 4 s without use, or its next response has `Connection: close`.
- **Rejected:** a delayed close at the edge, as for apt. Node fails at close_notify too, and a fast reader's next request would cross the delayed close, which `fetch` does not repeat.
- **Cost:** a stopping origin waits for these downloads instead of handing them over. They keep their open descriptors, so they still move if it ends first.
- **Test:** `scripts/test-regressions H650`.
