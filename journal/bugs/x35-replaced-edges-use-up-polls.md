# X35: Replaced edge processes used up the edge's polls (open)

- **Found by:** a developer (a model), from a lead.
- **Symptom:** With 20 replaced processes, three taken-down files each stayed on the edge's disk for over 60 s. With 45, the origin also
  refused 1,548 polls for revocations.
- **Cause:** An origin's limits apply to a credential, and allowed one takedown poll a second. The processes poll at one fixed period, so the
  same ones were refused each time. Each also kept three connections, so at the limit of 64 they evicted each other's long polls, and repeated them.
- **Fix:** `/edge/takedown-changes` allows 16 polls a second, and shares the connection of the other polls. Its reply has at most 256 blobs, so that
  an edge cannot use that rate for long lists. With 45 processes, each deletion took under 5 s and none of these polls was refused.
- **A second fix:** From about 55 processes they evicted each other again, and with 60 the origin refused 2,796 polls for members and revocations. Those routes
  now allow 50 polls a second, and a failed poll is repeated after 500 ms instead of at once. With 60 and with 90 processes, none was refused.
  A rate of 128 alone worked too, but the test of the routes' limits allows at most 50.
- **Rejected:** Ending a replaced process's polls. It still has content in memory, and peers that may be revoked.
- **Cost:** A change of over 256 blobs makes each edge fetch the whole list once. An edge may send five times as many of those polls.
- **What remained:** The processes still share 64 connections, so beyond that their polls take turns. With 90 processes, 18 of 64 connections to a revoked peer
  were open after 1 s, and none after 2 s.
- **Why it stayed:** SEC-11 fixes the limit, so the processes would have to share what they learn. That was considered and not implemented. The serving process's poll
  can be evicted too, so each would have to read from all others. A revocation that a restore has lost would then survive the edge's restart, and could exclude
  an origin for good, which is worse than a second's delay.
- **Test:** `scripts/test-regressions X35`, which fails without the fix.
- **A third fix:** With 60 processes, the origin refused 13 to 23 polls for the whole list, which an edge requested after any failed poll for changes. It now repeats that poll once instead.
  That began when polling connections were checked once a second instead of four times. By reading, evictions then coincide with the polls, which start at the same tick.
- **The last fix:** Each process appends the revocations that it newly learns to a file in `data_directory`. A replaced process reads it every 250 ms, and the serving one while a contact is not connected.
  Each reads only what was appended since its own start, so a lost revocation does not outlast a restart. Replaced processes also spread their requests for takedowns over 5 s, since all now hear of one together.
- **Failed:** [One poll for all tables](../table-versions.md) and immediate evictions alone; the case with 90 processes still failed.
- **Rejected on paper:** Sharing only the tables' versions. All processes would then fetch at once, and a connection cannot be evicted within 1 s of its request.
- **Still open:** In one of two full test runs on a busy machine, 63 of 64 connections closed within 1 s, and one after 5 s. The cause was not traced. A guess is a connection whose handshake
  began after the peer's pause, since only its timeout ends that. The case with 90 processes is therefore an expected failure, as a race.
