# B54: One `--immutable` path made a confirmation conflict with its whole archive

- **Found by:** the exits tester (a model).
- **Symptom:** beside an unchanged `publish --exclude /debian --immutable /debian/pool`, a job that changed `/debian/dists` exited with 3.
- **Cause:** B48's fix counted every path that overlaps such an option as compared.
- **Fix:** catalog format 6 records that the confirmation names such a prefix. In its uncompared paths, it then conflicts only with changes of
  immutable prefixes. Recording the prefixes themselves would need another size limit.
- **Cost:** 8 bytes for each such confirmation, and one more request.
- **Test:** `B54`, which fails without the fix; `B48`.
