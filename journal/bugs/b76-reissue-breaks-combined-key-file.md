# B76: `rotate-ca reissue` broke a combined `.key` file

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** a publisher's file lost its certificate, and an edge's kept the old one.
- **Cause:** B65's fix looked for a key in the `.pem` file, but not for a certificate in the `.key` file.
- **Fix:** either file stays combined.
- **Cost:** none.
- **Test:** `B76`, which fails without the fix.
