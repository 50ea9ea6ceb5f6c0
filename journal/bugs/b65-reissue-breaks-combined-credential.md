# B65: `rotate-ca reissue` removed the key from a combined PEM file

- **Found by:** the successors tester (a model). Release 0.3.0 fails too.
- **Symptom:** the step exited with 0, and the credential no longer loaded. An edge, which gets no new key, lost the one in the site's directory.
- **Cause:** it wrote the certificate alone, as renewals did in [L46](l46-renewal-damages-credential-files.md).
- **Fix:** such a file gets the new key or keeps the edge's, and stays secret. `enroll` is not affected, because it also writes the configuration.
- **Cost:** none.
- **Test:** `B65`, which fails without the fix.
