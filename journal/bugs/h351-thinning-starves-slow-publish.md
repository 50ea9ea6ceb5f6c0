# H351: Thinning starved a slow publish

- **Symptom:** a publish that conflicted with nothing exited with 3, if its comparison outlasted the archive's newest versions: about 12 s at 20 publishes a second.
- **Cause:** it reads the generation at which it began, and each attempt's had expired.
- **Fix:** the next attempt has a [claim without paths](../claims.md), whose version retention keeps.
- **Test:** `H351`.
