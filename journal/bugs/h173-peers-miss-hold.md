# H173: peers deleted a taken-down file that an origin without a copy was serving

- **Found by:** an independent test (a model).
- **Symptom:** the download was cut if the takedown came within 250 ms of its start, or 15 s after a later restart in place of that origin.
- **Cause:** the origin announced a hold only for a blob in its list of missing ones, which a takedown removes it from. A successor had never listed it.
- **Fix:** each deletion asks the responsive peers for their pinned and leased blobs that they lack, after its read barrier. The announcements remain
  for a peer that cannot answer, and a new process starts them with its restored pins.
- **Rejected:** announcing sooner, or delaying the deletion. Both only shorten the race.
- **Cost:** one request to each peer for each audit, and twice a second while a taken-down blob is still in use.
- **Test:** `scripts/test-regressions H173`.
