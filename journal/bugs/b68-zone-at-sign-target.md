# B68: `zone.records` refused `www CNAME @`

- **Found** as a lead, and confirmed by the client fixer (a model): `splitkey dns` exited with 1 at its start.
- **Cause.** The library's parser takes `@` only as a record's owner. It also refuses unquoted text that starts with `@` or `$`, `$ttl` and `$origin` in lower case, and an underscore inside a label, as in the DKIM selector `key_1._domainkey`.
- **Fix.** `zone_text.rs` rewrites these fields into forms that the library accepts.
  In an owner or a CNAME's target, a label with an inner underscore passes the library as a placeholder. That occurs nowhere in the zone's text, unlike the prefix that caused B82.
  Other targets and `$ORIGIN` name hosts, and the start still refuses an inner underscore there.
- **Cost.** None.
- **Test.** `scripts/test-regressions B68`; `at_sign_is_the_origin_in_a_name_and_literal_in_text` and `owner_and_cname_target_keep_their_underscores`.
