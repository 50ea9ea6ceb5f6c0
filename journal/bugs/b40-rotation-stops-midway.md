# B40: `rotate-ca reissue` stopped midway at a damaged record

- **Found by:** a developer (a model), from a lead.
- **Symptom:** It exited with 1 after it had replaced some credentials, and named neither those nor a remedy.
- **Cause:** It read each record in `issued_certificates/` just before it wrote that credential.
- **Fix:** It reads all records first. The error, which `enroll` shares, says to delete the record and enroll the name again.
- **Rejected:** Using the certificate in the site's directory instead. It may predate a narrower enrollment (X7).
- **Cost:** None.
- **Test:** `scripts/test-regressions B40`, which fails without the fix.
