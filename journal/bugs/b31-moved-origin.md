# B31: a moved sole origin dated its commits ahead

- **Found by:** the formats tester (a model).
- **Symptom:** on a machine with 200 days of uptime, `--delete-after 3s` lasted 200 days.
- **Cause:** the fix of L21 took another boot ID for a reboot, and added the whole uptime to the saved time.
- **Fix:** the steady clock continues from the saved time.
- **Cost:** after a reboot, expiry is also late by the time from the boot to the origin's start.
- **Test:** `B31`.
