# U8: a crash lost a new digest lease

- **Found** by reading. A directed run confirmed it: no retention, a publish, and a crash of the sole origin 2 s into the download.
- **Cause.** A lease was saved only once an edge had renewed it. Renewals and saves were each 5 s apart.
- **Fix.** The lease on a blob of more than one segment is saved within 250 ms of its manifest.
  With a `minimum_retention` under 3 minutes, the manifest also waits for that save, for at most 7 s.
- **What remains.** The file is lost to the download if it expires and is collected before the first renewal, and the origin stays down or cannot
  write. `minimum_retention` (48 h) prevents that, unless `max_generations` is exceeded.
- **Second fix.** An edge renews the lease on such a blob at every origin within 250 ms of its first read, so that only this window remains.
  It costs at most four more requests a second from each edge to each origin.
- **Rejected.** Waiting with any retention, which would slow down responses that retention protects. Keeping all large blobs for 3 minutes
  after a crash, which would miss one that expired before it.
- **Cost.** Up to four small synced writes a second while such downloads start. With short retention, the first manifest of each file waits for one.
- **Test.** `U8`.
