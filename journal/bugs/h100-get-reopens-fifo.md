# H100: `get` closed its FIFO when it restarted

- **Found by:** the downloads tester (a model).
- **Symptom:** the reader ended with an empty file, and `get` hung.
- **Cause:** a restart before the first byte opened the output again.
- **Fix:** it keeps an output to which nothing was written.
- **Cost:** none.
- **Test:** `H100`, which fails without the fix.
