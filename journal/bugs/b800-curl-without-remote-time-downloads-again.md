# B800: `curl -z` without `-R` downloads at every run (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** curl transfers the whole file although its copy is current. With nginx it stops after the head.
- **Cause:** the fix of [W51](w51-renamed-curl.md) omits `Last-Modified` if curl sends a later date, because a cut or old copy sends the same.
- **Untried remedy:** none is known that keeps that protection. `discards_older_response = false` trades it back.
- **Test:** `scripts/test-regressions B800`, an expected failure.
