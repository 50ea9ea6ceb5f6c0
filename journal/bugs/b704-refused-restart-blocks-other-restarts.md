# B704: a refused restart makes the other origins refuse theirs for 30 s (open)

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** `restart` of one of three origins is refused for a changed `data_directory`. A `restart` of another then fails with "origin-0: it is restarting too", although OPS-1 promises no effect.
- **Cause:** the successor announces its intent for `INTENT_DURATION` in `check_quorum_without_self`. The predecessor compares `FIXED_KEYS` only afterwards, and nothing withdraws the intent.
- **Same mistake elsewhere:** by reading, any successor that ends between that check and the handover, as by a signal or a changed name.
- **Test:** `B704`, `restarts/test_refused_restart_blocks_other_restarts.py`.
