# H121: H110's fix made `proxy` download bodies twice

- **Found by:** the pipelines tester (a model). No release has the bug.
- **Symptom:** at 1 Mbit/s with large buffers, apt had a fifth of its packages when it should have had all.
- **Cause:** a body was discarded 90 s after its request, even while it was arriving.
- **Fix:** that rule is undone.
- **Cost:** H110 is open again.
- **Test:** `H121`, which fails without the fix.
