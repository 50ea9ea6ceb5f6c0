# H618: a scan of over 10 minutes outlasts its claim (open)

- **Found by:** an independent test (a model).
- **Symptom:** in a busy archive, `publish --delete` blocked the other job for 586 s, lost when its scan ended, and then claimed the archive again.
- **Cause:** each attempt repeats the whole scan inside the claim's 10 minutes.
- **Untried remedy:** after a conflict, scan only the paths that the other commands changed.
- **Test:** `scripts/test-regressions --manual H618`, an expected failure that takes 11 minutes.
