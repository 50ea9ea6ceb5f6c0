# L730: by default, nothing but a client found a corrupt object

- **Found by:** a review of the recorded limits (a model).
- **Symptom:** publishes confirmed a file whose only copy was corrupt.
- **Cause:** `store.scrub_rate` was 0, because buckets charge for reads. A low rate was no option, since the reads also delayed the listing that finds lost objects.
- **Fix:** the reads have a loop of their own, and the default is 256 KiB/s. Stored checksums would not do: a store computes them once, so they say nothing about its disk.
- **Cost:** up to 680 GB and 2.6 million GETs a month. A pass over 1 TB takes 44 days, so a larger site should raise the rate.
- **Test:** `scripts/test-regressions L730`.
