# H122: H117 remains if the retired name is listed first (open)

- **Found by:** the caches tester (a model). Release 0.3.0 passes.
- **Cause:** the first name counts as the site's main one.
- **Why it stays:** undoing H108's fix would fail a third of all clients after one missed renewal. This case needs an expired certificate that stays configured, which `status`, `doctor` and every `reload` report.
- **Left to try:** counting an expired name only if another origin has a valid certificate for it.
- **Test:** `cases/h122.txt`, expected to fail.
