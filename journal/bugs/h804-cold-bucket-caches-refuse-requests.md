# H804: cold origin caches refuse requests at scale (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with a bucket and 1,000 edges, 8,207 requests got 503 in the first 35 s. See [where the time goes](../where-the-time-goes.md).
- **Cause:** not traced.
- **Untried remedy:** fill the caches before an origin takes clients.
- **Test:** none. It showed only on many machines.
