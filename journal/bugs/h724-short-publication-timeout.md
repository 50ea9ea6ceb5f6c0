# H724: a `publication_timeout` under 10 s aborts running publishes

- **Found by:** an independent test (a model).
- **Symptom:** with `publishing.publication_timeout = "5s"`, a publish that takes over about 6 s exits with 1, as with "the publication has 0 staged batches,
  which the command contradicts". The manual says that the key concerns only interrupted publishes, and every value from `0s` is accepted.
- **Cause:** `expire_publications` in `crates/replication/src/expiry.rs` applies the timeout to publications that are not abandoned, and a publisher renews
  only every 10 s. The renewal then opens an empty publication with the same ID.
- **Fix:** a publication that is not abandoned times out after 15 s at the earliest.
- **Cost:** with a shorter setting, a killed publish keeps its uploads for 15 s.
- **Test:** `scripts/test-regressions H724`.
