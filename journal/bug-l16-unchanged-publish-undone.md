# L16: a confirmed publish without changes was undone

**Found by.** The publishing, consensus and history testers (models).

**How it showed.** An older scan, or a killed command repeated with `--if-generation`, committed over a later publish that had
found nothing to change.

**Cause.** In format 3 such a commit makes no generation, and both checks compare generations.

**Fix.** In format 4 it makes a generation with no changes, which alters no date. Such generations count toward no limit of the
others, and have `max_generations` of their own.

**Rejected.** A marker beside the unchanged number N: a repeat and a new job both pass `--if-generation N`, so it would refuse
both, forever. A generation only if an open publication is superseded: a job that is killed while it scans has opened none.

**Cost.** The promise that a command with nothing to change makes no generation gave way to the promise that a repeat undoes
nothing. `unchanged_publishes_make_no_generation_and_use_no_quota` asserted the former, and is replaced by
`unchanged_publishes_displace_no_generation_and_use_no_quota`.

**Test.** `publishing/older_scan_undoes_unchanged_publish.py`, `history/repeat_with_if_generation_undoes_unchanged_publish.py`.

**Open.** Once such a generation has expired, another archive's older `--if-generation` exits with 3, which in release 0.3.0 only an
expired change caused: `operations/unchanged_publishes_fail_other_publisher.py`, by the persistence tester (a model).
