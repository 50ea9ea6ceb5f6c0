# U3: one body mismatch in the takeover test

**Found by** one run of `short_and_multipart_ranges_…` with paused origins ([takeover](../takeover.md)).

**Probable cause: the test.** Its reference was an earlier response whose status it did not check. With two origins paused, that request
gets a 503 with a short body (6 of 6), which differs from the download. The failed run had no leader for 1.8 s, and a barrier times out
after 1.5 s. Its bytes were not kept, so this is no proof.

**The search for another cause.** Sealing, `resume_at` and the removal of duplicates were read. A fault of the edge fails the client's
MAC check, so only a descriptor with a wrong layout could change a byte, and none was found. Two runs with kills, pauses and restarts made
652 moves of single and multipart ranges, half of whose bounds were at or next to record boundaries. All 1,729 complete bodies were right.

**Test.** That test now checks the status and compares with the seeded content.
