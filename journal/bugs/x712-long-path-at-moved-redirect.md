# X712: long paths below a moved redirect stall an origin

- **Found by:** an independent test (a model).
- **Symptom:** After `/latest` had redirected to 30 releases, a request of 16 kB below it took 12 to 13 ms of CPU time instead of 0.7. One client with 100 connections delayed other clients by 2.3 to 3.2 s, and once had their connections closed. With one target, such a request takes 2 to 3 ms.
- **Cause:** `UrlHistory::add_rules` (crates/http/src/url_history.rs) looks up every prefix of the path below each former target. A request's path can have 8,000 components, although no published one has over 256. Admission counts the request like any other, and never refuses a text body.
- **Fix:** the search of a path's prefixes ends where no current or former rule has that prefix. That alone left 6 ms, for parsing 30 long URLs,
  so the examined URLs are also limited to 32 KiB in all. Past that a URL counts as changed, as it does past 32 URLs.
- **Rejected:** a limit of 256 components, which stored settings need not keep.
- **Cost:** one more lookup for each prefix that has rules below it, and fewer for the rest.
- **Test:** `X712`.
