# H81: concurrent reads of damaged copies timed out together

- **Found by:** the drains tester (a model).
- **Symptom:** with 50 Mbit/s between origins, 17 of 20 responses from corrupt copies were reset.
- **Cause:** the concurrent fetches of [H74](bug-h74-damaged-reads-wait-in-turn.md) shared the link, but each was hedged after 100 ms and ended after 8 s.
- **Fix:** each origin gets one such request at a time, and both times count only while the origins that were asked send no segment data.
- **Failed attempt:** with only the second change, 3 to 5 were still reset. Their tags came over 5 s before the repair, so the edge gave up its fill.
- **What remains:** that still happens if the edge lacks the file and reaches no other origin: 1 of 120 responses here. Before H74 it was 1 of 32.
- **Cost:** an origin that sends other segments but not this one is waited for up to 60 s.
- **Test:** `cases/h81.txt`.
