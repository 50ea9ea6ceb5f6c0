# B608: an unchanged publish passes a failed `--if-generation` (open)

- **Found by:** an independent test (a model).
- **Symptom:** a `remove` below the prefix during the scan goes unnoticed. The publish prints a later number, so the job's next run can undo that removal.
- **Cause:** a publish without changes sends only the paths that it compared, not its prefix.
- **Untried remedy:** check the whole prefix whenever the option is given.
- **Test:** `scripts/test-regressions B608`, an expected failure.
