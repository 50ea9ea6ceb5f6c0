# W38: An edge that was cut off followed a rehearsal

It shares its mechanism with [W36](w36-removed-origin-returns.md), whose entry has its finder, cause, outcome and test.
