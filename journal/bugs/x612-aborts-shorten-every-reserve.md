# X612: aborts from a few networks shorten everyone's outage reserve (open)

- **Found by:** an independent test (a model).
- **Symptom:** after 41 aborted downloads from five /24 networks, another client's download of 8 s had 13 MB of tags ahead, against over 120 MB. The origin was otherwise idle.
- **Cause:** `tagging/src/waste.rs` lets four groups together use up the waste budget of all others.
- **Untried remedy:** give each group a floor that only its own aborts can lower.
- **Test:** `scripts/test-regressions X612`, an expected failure.
