# B45: a lifted takedown failed a concurrent publish

- **Found by:** the records tester (a model).
- **Symptom:** a publish with that content at a new path exited with 1 after 20 s.
- **Cause:** its plan omitted the upload, and a lift conflicts only with publications that have begun.
- **Fix:** after it has begun, such a publish reads the takedowns again, and makes a new plan if one was lifted.
- **Cost:** one request, only if the source has taken-down content at a changed path.
- **Test:** `B45`.
