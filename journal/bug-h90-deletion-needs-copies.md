# H90: a publish that only deletes fails with one origin full and one down (open)

- **Found by:** the copies tester (a model).
- **Symptom:** `publish --delete` exited with 1, and the file stayed public. `remove` makes no such check.
- **Cause:** since [L38](bug-l38-rerun-confirms-single-copy.md), an unchanged file that one voter could not fetch must be shown to be on a majority.
- **Why it stays open:** with a silent voter, a confirmed file looks like one whose repeated upload has failed. Assuming that the voter has it would
  confirm single copies again. A record of such uploads in the catalog could tell the two apart; that was not built.
- **Test:** `cases/h90.txt`, expected to fail.
