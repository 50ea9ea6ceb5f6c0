# L753: a backup of a rehearsal replaced the site's

- **Found by:** a developer (a model), by reading.
- **Symptom:** a run with the rehearsal's configuration into the site's directory exited with 0, and deleted what the rehearsal had taken down.
- **Cause:** a rehearsal descends from the backup that it tests.
- **Fix:** a rehearsal's catalog replaces only a rehearsal's.
- **Cost:** none.
- **Test:** `L753`.
