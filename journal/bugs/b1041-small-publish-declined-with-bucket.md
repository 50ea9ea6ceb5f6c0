# B1041: with a bucket, the leader declined every small publish

- **Found by:** a model that reviewed the design.
- **Symptom:** the request was forwarded and previewed, and then ran again in separate requests.
- **Cause:** only the push to the origins' disks was built.
- **Fix:** the leader writes the content as one object while the read groups acknowledge the `Prepare`.
- **Cost:** the `Prepare` is open during that write, so requests for the changing paths need a majority for that long. If the leader's write takes 2 s or fails, the publish continues at its own origin, and so do all for a minute.
- **Test:** `B1041`.
