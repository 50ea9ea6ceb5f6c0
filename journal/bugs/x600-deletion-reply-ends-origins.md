# X600: one reply to a deletion ended each leader in turn

- **Found by:** an independent test (a model).
- **Symptom:** the bucket answered DeleteObjects with an error whose key was empty, and the site lost its quorum within seconds.
- **Cause:** `object_store` unwraps the position of that key, and a panic on the threads of the bucket aborted the process.
- **Fix:** those threads run only requests, each as a task, so a panic there fails its request. That covers any other panic of the library too.
- **Cost:** none.
- **Test:** `scripts/test-regressions X600`.
