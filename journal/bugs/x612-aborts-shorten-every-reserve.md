# X612: aborts from a few networks shortened everyone's outage reserve

- **Found by:** an independent test (a model).
- **Symptom:** after 41 aborted downloads from five /24 networks, another client's download of 8 s had 13 MB of tags ahead, against over 120 MB. The origin was otherwise idle.
- **Cause:** `tagging/src/waste.rs` let four groups together use up the waste budget of all others.
- **Fix:** each of the 256 groups may waste 1/1,024 of the budget whatever the others do, with a factor of up to 16. Only its own aborts take it lower.
- **Rejected:** a smaller share for each group, which only raises the number of networks that it takes. A factor of 8, with which a download of 8 s barely outlasts an outage of 60 s.
- **Cost:** waste can exceed its budget by a quarter, plus each group's first abort.
- **Test:** `scripts/test-regressions X612`; `level_is_the_most_generous_whose_waste_fits_the_budget`, which now checks a group with aborts and one without.
