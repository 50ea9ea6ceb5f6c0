# B912: after a partial outage, commands took an intact object for lost

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** `backup` wrote a backup without the file and exited with 1, `export` omitted it, and `store move local` stalled, until the leader's next recheck: up to 10 minutes for each 256 files.
- **Cause:** since [L601](l601-unreadable-object-is-never-replaced.md), an outage of a few seconds can be recorded as damage. Clients' reads try such an object, but these commands refused it by the record.
- **Fix:** a download of a command, and a move to local disks, first read the recorded segments of their blobs, and end the records of those that are intact.
- **Cost:** up to 5 s for a batch that has a damaged blob; nothing otherwise.
- **Test:** `scripts/test-regressions B912`.
