# H12: one origin's hung disk hung publishes

**Found by** the consensus and storage testers (models).

**Symptom.** A publish that had chosen an origin with a frozen file system neither failed over nor gave up.

**Cause.** The publisher's probes were answered from memory, and a write to the blob store had no timeout.

**Fix.** While a publishing request lasts over a second, the origin syncs a one-byte file each second. Once that has hung for 15 s, those requests
get 503, so publishers of every release move on. A timeout on the real write could not tell a hung disk from the `fsync` of a large blob.

An idle origin makes that probe every 5 s, and `/ready` is 503 while one has hung for 15 s.

**Cost.** Those syncs, and a disk that needs over 15 s for one takes no uploads meanwhile.

**Tests.** `H12`.
