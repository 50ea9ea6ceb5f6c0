# B802: a publisher's credential makes administrative commands retry

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** `block`, `rules`, `store move` and `edges` fail only after 20 s, with a message that starts by blaming the origins.
- **Cause:** the first step takes a 403 for an unavailable origin.
- **Fix:** `begin_change`, the first step of these commands, makes one attempt with a publisher's credential, and says that the command needs an administrator's. Stopping at any 403 was rejected, because one origin with a wrong clock could then fail an administrator's command.
- **Cost:** none.
- **Test:** `scripts/test-regressions B802`.
