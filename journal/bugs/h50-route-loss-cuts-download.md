# H50: An outage of 45 s without a route cut downloads

It shares its mechanism with [H21](h21-outage-cuts-download.md), whose entry has its finder, cause, outcome and test.
