# B802: a publisher's credential makes administrative commands retry (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** `block`, `rules`, `store move` and `edges` fail only after 20 s, with a message that starts by blaming the origins.
- **Cause:** the first step takes a 403 for an unavailable origin.
- **Untried remedy:** fail at the first 403, and name the role.
- **Test:** `scripts/test-regressions B802`, an expected failure.
