# L16: a confirmed publish without changes was undone

**Found by.** The publishing, consensus and history testers (models).

**How it showed.** An older scan, or a killed command repeated with `--if-generation`, committed over a later publish that had
found nothing to change.

**Cause.** In format 3 such a commit leaves the generation number as it is, and both checks compare numbers.

**Fix.** In format 5 it takes the next number, which becomes another name for the current generation. It has no row in `history` and
no effect on retention. The catalog keeps the prefixes of the last 16,384 such numbers.

**Why the number must advance.** A job can be killed before any origin has heard of it. The origins then see only an unchanged
publish at N, and a publish with `--if-generation N`. That is also a new job which read N afterwards. A marker beside N would refuse
both, and would stop a loop that reads the number and then publishes for good.

**Failed attempt.** Format 4 made a generation with no changes. Those filled `history`, and once one had expired, another archive's older
`--if-generation` exited with 3, as the persistence tester (a model) showed.

**Cost.** The current generation's number advances without a change, so
`unchanged_publishes_make_no_generation_and_use_no_quota` expects the same rows of history, but no longer an unchanged number.

**Test.** `L16`; `confirmation_takes_a_number_and_makes_no_generation`.
