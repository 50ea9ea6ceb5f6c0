# H48: Running edges ignore a site that is restored on removed origins (open)

It shares its mechanism with [W36](w36-removed-origin-returns.md), whose entry has its finder, cause, outcome and test.
