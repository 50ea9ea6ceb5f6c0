# X882: a symlink evades a quota if its own path has a wider limit

- **Found by:** an independent test (a model) of the fix of [X611](x611-symlink-evades-rule.md).
- **Symptom:** with a quota for `/debian/iso` and a larger one for `/debian`, a client that had used up the first got the image through `/debian/latest.iso`.
- **Cause:** any two limits with `paths` counted as equally strict, so the request's own stayed.
- **Fix:** both limits apply. A first fix chose the stricter one, which caused [X930](x930-symlink-drops-own-limit.md).
- **Rejected:** the earlier rule of the two. For disjoint paths the order means nothing, so a generous limit could replace the request's own.
- **Tests:** `X882`, and `symlink_adds_the_rules_of_its_steps_that_have_paths`.
