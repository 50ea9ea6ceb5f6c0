# L46: a renewal deleted the key of a combined PEM file

- **Found by:** the runbooks tester (a model).
- **Symptom:** months after its set-up, a credential lost its only key, its owner or its symlink, and every later command failed.
- **Cause:** the renewal wrote a new file with only the certificate, at the unresolved path, with the caller's owner and umask.
- **Fix:** it replaces only the first certificate, in the symlink's target. Every replaced file keeps its owner and mode, also in `rotate-ca`, `enroll` and `backup`; a secret never stays readable by everyone.
- **Cost:** none.
- **Test:** `L46`, which fails without the fix.
