# H108: H98 remained beside another name's valid certificate

- **Found by:** the fields tester (a model).
- **Symptom:** a third of one host name's connections failed.
- **Cause:** edges avoided an origin only if all of its certificates had expired.
- **Fix:** they avoid it if its first certificate's name has only expired ones. Counting every name caused [H117](bug-h117-retired-name-fails-site.md), so the bug remains for the others.
- **Cost:** while that holds on every origin, edges cannot tell which is catching up.
- **Test:** `cases/h108.txt`, which fails without the fix.
