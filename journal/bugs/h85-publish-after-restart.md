# H85: After a sole origin's restart and a publish, wget and Python got 503

- **Found by:** the drains tester (a model).
- **Symptom:** `wget --wait=10` exited with 8, although the restart had returned 7 s earlier.
- **Cause:** Since H79's fix, the replaced process kept their idle connections, also once a command had made its catalog obsolete.
- **Fix:** It runs a barrier at least every 0.5 s. After one has failed, it closes the connections that have had a response, so their clients open new ones.
- **What remains:** A connection's first request still gets 503 then (H1), and a request can cross that close.
- **Cost:** Up to ten local requests a second from each worker of the replaced process, until the next command.
- **Test:** `scripts/test-regressions H85`, which fails without the fix.
