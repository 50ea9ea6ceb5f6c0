# H48: Running edges ignore a site that is restored on removed origins

It shares its mechanism with [W36](w36-removed-origin-returns.md), whose entry has its finder, cause, outcome and test.

**Closed by the [cluster identity](../cluster-identity.md).** Edges and DNS servers poll every configured origin, and follow a cluster that was declared the replacement.
