# L58: a job across many archives can expire a quiet archive's generations (open)

- **Found by:** the notices tester (a model). Release 0.3.0 passes.
- **Cause:** since L50's fix, each of its generations counts for the inner archive that it changed, so another archive can be the largest.
- **Failed attempts:** counting by prefix (L50), by commands (L56), and by changes (this bug).
- **Why it stays:** at the default limit it takes about 60 archives to reach an archive's newest 16, while L50 took two.
- **Left to try:** counting a generation for all of its archives, and expiring it only when each of them can spare it.
- **Test:** `cases/l58.txt`, expected to fail.
