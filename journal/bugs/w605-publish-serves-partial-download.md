# W605: a publish serves the partial file of an interrupted `get` or `export`

- **Found by:** an independent test (a model).
- **Symptom:** `/.splitkey-XXXXXX` answers with a prefix of the file.
- **Cause:** No signal handler can clean up after SIGKILL, and the scan did not know the name.
- **Fix:** The scan skips `.splitkey-` with six letters or digits, as it skips `.~tmp~`. The name is that of release 0.5.0, so its leftovers are skipped too.
- **Cost:** A user's file with such a name is not published. The partial file stays on the disk.
- **Test:** `scripts/test-regressions W605`.
