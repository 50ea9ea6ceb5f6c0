# W751: a sole origin's slow clock goes unnoticed if the backup is older than its error (open)

- **Found by:** a developer (a model), as the remainder of [W750](w750-restore-with-slow-clock.md).
- **Symptom:** a restored file is dated before its lost version. That needs a clock that is over an hour behind the lost site's, and yet after the backup's time.
  A lost site whose majority ran over an hour fast ([B401](b401-slow-clock-withholds-date.md)) is the same case.
- **Why no fix exists:** `restore` has the backup and its clock. A right clock just after the backup, and a clock 10 days slow 10 days later, give it the same inputs, and the lost
  version can have any later date. Only a date that is later than every possible one is right for both.
- **Rejected:** a lead of days instead of an hour, which only moves the bound, and withholds or postdates every later change for that long. The edges' clocks, because one
  untrusted edge could then date the site at will. Adding the lead that the backup's dates have over its time, because one backup from a machine with a slow clock would postdate the site for years.
- **Remedy:** after correcting the clock, `recover --accept-data-loss` dates every path again.
- **Test:** `W751`, an expected failure.
