# B401: a slow clock withheld a date

- **Found by:** seed 9 of the fault suite, and in a later run by seed 7. No release has it.
- **Symptom:** for about a second, listings had no `Last-Modified`, although their date was only minutes ahead. No content was wrong or stale.
- **Cause:** one of three or four origins was silent, and another's clock was skewed. `max_date` was an hour after the time that a majority is known to have reached, which is then the slow
  clock's. Any date that is ahead of the commit's time passed it.
- **Fix:** within the bounds of the voters' clocks, the proposer takes the latest time that the current generation or the publication has recorded. The hour counts from that, and the commit
  records it in place of the upper bound, so that a fast clock never gets into it. Nothing changes while the clocks agree, and the state machine is the same.
- **Rejected:** counting the hour from the commit's own date, which is slow too if the slow origin leads (`--slow-leader`). Counting it from the upper bound, which lets a fast clock raise the
  lead beyond the hour on which a loss of history relies.
- **Costs:** while the slow origin leads in that double fault, the times in `history` and `status` stand still, and settings from over an hour after the last publish still count as ahead.
  If a majority's clocks were fast at the last commit, and one still is while another origin is silent, the lead can exceed the hour.
- **Test:** `B401`.

## Still open

`test_slow_leader_stops_history_times.py` shows the standing times as an expected failure.
