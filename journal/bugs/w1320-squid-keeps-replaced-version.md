# W1320: squid serves a replaced version after one client's revalidation (open)

- **Found by:** an independent test (a model). Release 0.5.0 fails too.
- **Symptom:** after a rollback and one run of `curl --etag-compare`, every client of a default squid 5.7 got the withdrawn content, with the current tag and date.
  That lasts until the file changes again. A client that has the current tag from another route has the same effect without a rollback.
- **Cause:** squid revalidates with its client's `If-None-Match` and its own entry's `If-Modified-Since`, and applies a 304 to that entry.
  `Validators::is_not_modified` (crates/http/src/conditions.rs) ignores the date if there is a tag, as RFC 9110 says. nginx requires both to match, so squid is correct in front of it.
- **Untried remedy:** no 304 for an intermediary whose `If-Modified-Since` is not the file's date.
- **Test:** `W1320`, an expected failure.
