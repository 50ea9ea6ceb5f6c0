# B23: `backup` failed while one origin ran 0.2.0

- **Found by:** the operations tester (a model).
- **Symptom:** it exited with 1 whenever that origin answered first.
- **Cause:** status 404 for the snapshot's route counted as final.
- **Fix:** a download tries the other origins after it.
- **Cost:** against a site of 0.2.0 alone, the failure takes the whole `--timeout`.
- **Test:** `B23`.
