# L922: 40 s of refused PUTs during a takedown cost earlier backups the pack's other files (open)

- **Found by:** an independent test (a model). Release 0.5.0 loses those files at every takedown (L743).
- **Symptom:** an earlier catalog-only backup restores them to 503. The site and later backups have them.
- **Cause:** a pack that cannot be overwritten is deleted, so that the takedown takes effect.
- **Why it stays:** a full store refuses PUTs until something is deleted, and an origin cannot tell that from an outage. Waiting would keep the content for `store.deletion_delay`.
- **Test:** `L922`, an expected failure. It also requires that the content leaves the bucket.
