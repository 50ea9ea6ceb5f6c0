# B401: a slow clock withholds a date (open)

- **Found by:** seed 9 of the fault suite. No release has it.
- **Symptom:** for 0.8 s, 52 listings had no `Last-Modified`, although their date was only 4 minutes ahead. No content was wrong or stale.
- **Cause:** one of three origins was suspended, and another's clock was skewed. `max_date` is an hour after the time that a majority is known to have reached, which is then the slower
  of two clocks. Any date that is ahead of the commit's time passes it. The seed's offset was not recorded; the case shows that a slow clock has this effect.
- **Not built:** counting the hour from the commit's own date time in `Draft::merge_into`. A fast clock in the same double fault could then raise the lead, by a second for each change.
- **Test:** `B401`.
