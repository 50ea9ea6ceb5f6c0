# B17: a range of an empty file got 416

- **Found by** the mirrors tester (a model). Behind nginx's `slice`, a plain request for an empty `Packages` failed.
- **Cause.** No range of an empty file is satisfiable. nginx ignores those that start at 0.
- **Fix.** So does the site, also for a suffix. `bytes=N-` still gets 416, or 412 from the guard. There is no cost.
- **Tests.** `tests/regressions/http_semantics/test_empty_file_range_is_refused.py`; `range_of_a_whole_empty_file_is_ignored`.
