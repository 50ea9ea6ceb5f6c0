# H76: Replaced processes starved their successor's passthrough bodies

- **Found by:** the budgets tester (a model).
- **Symptom:** After four restarts, each during a fast passthrough download, a new one got 200 and then 75 kB in 15 s.
- **Cause:** Under B4's fix, replaced processes send first and are charged afterwards. Together they kept the successor's bucket for bodies below zero.
- **Fix:** The current process's bodies are guaranteed half of that rate. They add to the deficit, which pauses the replaced processes for longer.
- **Cost:** None.
- **Test:** `scripts/test-regressions H76`, which fails without the fix.
