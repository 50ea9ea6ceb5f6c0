# H911: a download was cut 6 s into an outage of its object

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** a passthrough download ended early while one object failed for 22 s. It survived an outage of the whole bucket, and release 0.5.0 survived both.
- **Cause:** an object that fails for 3 s while others work is recorded as damaged ([L601](l601-unreadable-object-is-never-replaced.md)), and a read of a recorded segment was not repeated. In split mode the edge resumed the response, which hid that.
- **Fix:** a read that gets no answer is repeated for 30 s, whatever is recorded.
- **Cost:** a new request for an object that keeps failing gets its 503 after up to 6 s. A missing or wrong object still fails at once.
- **Test:** `scripts/test-regressions H911`.
