# L1450: an outer job deletes another host's archive after 16 publishes that add no path

- **Found by:** a test of the fix of [L904](l904-same-path-and-credential.md) (a model). Release 0.5.0 has it too.
- **Symptom:** the outer job spares the archive at first. Once the inner job has only replaced files 16 times, it deletes them and exits with 0.
- **Cause:** only an added path counted as proof of another host, and only the last 16 publishes are examined.
- **Fix:** a replaced file counts too: this directory cannot have supplied it either.
- **Cost:** none. If all 16 publishes write only paths that the outer directory has too, the result is that of [L1280](l1280-same-path-after-local-change.md).
- **Test:** `scripts/test-regressions L1450`.
