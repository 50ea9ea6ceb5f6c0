# L65: generations that release 0.3.0 had narrowed expired the outer archive's

- **Found by:** the generations tester (a model). Release 0.3.0 fails too.
- **Symptom:** after an upgrade and a bad publish of `/debian`, no earlier generation held `/debian`.
- **Cause:** 15 generations that held only `/debian/security` counted among the newest of `/debian`. [L59's fix](l59-inner-publishes-expire-outer-archive.md) only stopped making them.
- **Fix:** a generation counts for an archive only while it holds all of it.
- **Cost:** none.
- **Test:** `L65`, which fails without the fix.
