# B17: `get` reported an unchanged listing as changed

- **Found by** the clients tester (a model). After one cut, `get --output -` of a listing exited 6.
- **Cause.** A listing is always sent whole, and the client accepted only the range that it had asked for.
- **Fix.** With the same strong `ETag` and length, it skips the bytes that it has. There is no cost.
- **Test.** `tests/regressions/digest_mode/test_get_reports_change_of_unchanged_listing.py`.
