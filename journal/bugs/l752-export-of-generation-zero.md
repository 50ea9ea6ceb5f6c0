# L752: `export --generation 0 --update` emptied its directory

- **Found by:** an independent test (a model), as a lead.
- **Symptom:** it exited with 0 and deleted every file, and `ls --generation 0` listed nothing. Release 0.4.0 refused both.
- **Cause:** every number from `first_exact_number` on counted as readable, and that starts at 0, which no commit has.
- **Fix:** the range starts at 1.
- **Cost:** a publish that began on an empty site plans again if another commits first, as in 0.4.0.
- **Test:** `L752`.
