# U8: a crash lost a new digest lease

- **Found** by reading. A directed run confirmed it: no retention, a publish, and a crash of the sole origin 2 s into the download.
- **Cause.** A lease was saved only once an edge had renewed it. Renewals and saves were each 5 s apart.
- **Fix.** The lease on a blob of more than one segment is saved within 250 ms of its manifest.
- **What remains.** A crash within those 250 ms, or an origin that stays down, if the file also expires and is collected before the first
  renewal. `minimum_retention` (48 h) prevents that, unless `max_generations` is exceeded.
- **Not built.** Saving before the manifest would make responses wait for a slow or hung disk, and would not cover an origin that stays down.
- **Cost.** Up to four small synced writes a second while such downloads start.
- **Test.** `cases/u8.txt`.
