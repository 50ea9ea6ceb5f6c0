# H61: A crash of the origins left few edges in DNS for a moment

- **Found by:** the answers tester (a model).
- **Symptom:** For up to 0.7 s, at the crash and at the return, DNS named 1 to 3 of 12 edges.
- **Cause:** H23's fix excused resets only by an origin's report, which a dead origin does not send.
- **Fix:** Resets are also excused for 8 s after a passed probe, and after a silence of all origins.
- **Cost:** A majority of edges that resets every client leaves DNS after 8 s.
- **Test:** `scripts/test-regressions H61`, which fails without the fix.
