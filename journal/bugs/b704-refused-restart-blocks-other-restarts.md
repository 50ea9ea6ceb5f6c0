# B704: a refused restart makes the other origins refuse theirs for 30 s

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** `restart` of one of three origins is refused for a changed `data_directory`. A `restart` of another then fails with "origin-0: it is restarting too", although OPS-1 promises no effect.
- **Cause:** the successor announces its intent for `INTENT_DURATION` in `check_quorum_without_self`. The predecessor compares `FIXED_KEYS` only afterwards, and nothing withdraws the intent.
- **Fix:** the running process withdraws the intent whenever a restart fails and leaves it in service. That is safe beside a second successor, because the running process announces and surveys again before every handover.
- **Cost:** none.
- **Test:** `scripts/test-regressions B704`.
