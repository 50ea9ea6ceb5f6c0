# H1340: `store move local` never ends while files keep expiring

- **Found by:** an independent test (a model), from a message in a random run and from reading the code.
- **Symptom:** two origins 300 ms apart had copied all content, while a job replaced one package at a time. The move had not ended 60 s later, and `store status` named a blob that they "cannot fetch". It ended once the job had stopped.
- **Cause:** each pass of `move_blobs` (crates/replication/src/bucket/moves.rs) asks the origins about every blob that was retained at its start, including those that they have, and the past generations last. A blob that expires meanwhile is deleted by the audits and released by the collector. Its batch then fails the whole pass, and the next pass starts from the beginning.
- **Scale:** a pass must outlast `publishing.audit_interval`, which the test sets to 200 ms. A batch of 64 MiB takes two round trips, and four run at once. Computed from that, the default of 10 minutes needs about 500 GB at 150 ms. Only files from before the move count, because later ones are not in the bucket.
- **Fix:** a failed batch is repeated without the blobs that the applied state no longer retains, as long as that makes it smaller. A later publish of such a blob stores it on the disks itself.
- **Cost:** a lookup in the blob index after each failed batch.
- **Test:** `scripts/test-regressions --manual H1340`.
