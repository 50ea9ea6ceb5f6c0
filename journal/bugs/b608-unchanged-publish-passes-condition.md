# B608: an unchanged publish passes a failed `--if-generation`

- **Found by:** an independent test (a model).
- **Symptom:** a `remove` below the prefix during the scan goes unnoticed. The publish prints a later number, so the job's next run can undo that removal.
- **Cause:** a publish without changes sends only the paths that it compared, not its prefix.
- **Fix:** every command with `--if-generation` sends `MarkConditional`. Without changes it still records only the paths that it has compared, so it fails no more commands than before (H65).
- **Cost:** none.
- **Test:** `scripts/test-regressions B608`.
