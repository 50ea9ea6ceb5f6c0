# T1180: B51's request could overtake its pause

- **Found by:** a full test run, in which `B51 --refusal --pause` got 200 instead of 503.
- **Cause:** inferred, not reproduced. `kill` returns before a process's threads have stopped, so the successor could still answer the request's read barrier. The answer was right.
- **Fix:** the case waits until every thread has stopped. It also finds the successor as the new process rather than by the highest ID, since IDs wrap around.
- **Test:** `scripts/test-regressions B51`.
