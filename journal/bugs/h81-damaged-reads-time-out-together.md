# H81: concurrent reads of damaged copies timed out together

- **Found by:** the drains tester (a model).
- **Symptom:** with 50 Mbit/s between origins, 17 of 20 responses from corrupt copies were reset.
- **Cause:** the concurrent fetches of [H74](h74-damaged-reads-wait-in-turn.md) shared the link, but each was hedged after 100 ms and ended after 8 s.
- **Fix:** each origin gets one such request at a time, and both times count only while the origins that were asked send no segment data.
- **Failed attempt:** with only the second change, 3 to 5 were still reset. Their tags came over 5 s before the repair, so the edge gave up its fill.
- **Second cause:** an edge that lacked the file and reached no other origin had to wait for the repair of the whole blob. That cut 1 of 120 responses
  here, and always one of 100 MiB.
- **Second fix:** while a response pins the blob, a fill that meets corruption continues with the segment from another origin.
- **Failed attempt:** keeping the edge's transfer permit meanwhile. In H74's case, four unrecoverable fills delayed another file by 6 s.
- **Cost:** an origin that sends other segments but not this one is waited for up to 60 s. A damaged segment crosses the link once more for each fill.
- **Test:** `H81`.
