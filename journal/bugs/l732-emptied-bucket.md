# L732: after the loss of the whole prefix, a publish exited with 0 and uploaded nothing

- **Found by:** an independent test (a model).
- **Symptom:** every file got 503, and no command made the site accept its bucket again.
- **Cause:** an origin takes an empty prefix for a wrong bucket and records no damage, and the check of unchanged files read only the catalog.
- **Fix:** that check fails at an origin whose bucket has nothing of the site. `store move bucket` writes the marker if no origin finds it, and publishes then ask for every object until a listing is complete.
- **Cost:** an operator must run that command, because an emptied prefix looks like a mistyped one.
- **Test:** `scripts/test-regressions L732`.
