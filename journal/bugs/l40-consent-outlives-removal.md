# L40: `--accept-data-loss` outlived a failed `origins remove`

- **Found by:** a tester (a model), by reading. A directed run confirmed it.
- **Symptom:** a later removal without the option dropped a paused origin that had a file's last copy.
- **Cause:** origins kept the declaration until a blob check heard from that member, and a healthy cluster makes no check.
- **Fix:** the declaration carries the removal's request ID, and counts only for that request, never for readiness. While an origin runs 0.2.0, requests have no ID.
- **Cost:** none.
- **Test:** `L40`.
