# W1320: squid serves a replaced version after one client's revalidation

- **Found by:** an independent test (a model). Release 0.5.0 fails too.
- **Symptom:** after a rollback and one run of `curl --etag-compare`, every client of a default squid 5.7 got the withdrawn content, with the current tag and date.
  That lasts until the file changes again. A client that has the current tag from another route has the same effect without a rollback.
- **Cause:** squid revalidates with its client's `If-None-Match` and its own entry's `If-Modified-Since`, and applies a 304 to that entry.
  `Validators::is_not_modified` (crates/http/src/conditions.rs) ignores the date if there is a tag, as RFC 9110 says. nginx requires both to match, so squid is correct in front of it.
- **Fix:** without `SENDS_OWN_CONDITIONS`, a 304 needs a matching date beside the matching tag. An earlier date alone is not the criterion, because squid sends the `Date` of an entry that has no `Last-Modified`.
  The first version also required that no other content has had the date. An index at `DIRECTORY/` never meets that, so squid and npm would have transferred it every time.
- **Cost:** a client behind a proxy, or with `Connection` and another first field than `Host`, gets 200 if it sends the current tag with another date. nginx does that for every client.
- **Test:** `W1320`; `cache_gets_304_only_if_both_the_tag_and_the_date_match`.
