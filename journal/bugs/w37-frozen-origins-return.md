# W37: Edges returned to removed origins that resumed from a pause

It shares its mechanism with [W36](w36-removed-origin-returns.md), whose entry has its finder, cause, outcome and test.
