# B71: `released_bytes` omitted error pages and manifests

- **Found by:** the audit tester (a model). Release 0.3.0 fails too.
- **Symptom:** the outcome log had 0, or a later response's bytes, for a text body that the client had received whole.
- **Cause:** such a body is written with its head, and the count began after that write.
- **Fix:** it begins at the text's offset.
- **Cost:** none.
- **Test:** `B71`, which fails without the fix.
