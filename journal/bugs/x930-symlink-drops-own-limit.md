# X930: the limit of a symlink's target replaces the request's own

- **Found by:** an independent test (a model) of the fix of [X882](x882-symlink-evades-quota.md).
- **Symptom:** with a quota for `/debian/iso` and a rate for `/debian`, the quota did not apply to `/debian/iso/a.iso -> ../pool/a.iso`. With the two
  limits exchanged, the rate did not. Release 0.5.0 enforces both.
- **Cause:** a request had one rule, and the target's won if it was stricter in any respect. But a rate and a quota have no order.
- **Fix:** a response has an allowance under each limit that its path or its symlinks meet. Any of them can refuse it, and the slowest paces it.
- **Rejected:** any choice of one rule, which leaves the other's limit open to a symlink.
- **Cost:** one more allocation for a request that a rule matches, and one charge for each limit. It was not timed.
- **Tests:** `X930`, and `symlink_adds_the_rules_of_its_steps_that_have_paths`.
