# H624: an edge with over 8 cores resets new clients when two origins fall silent

- **Found by:** an independent test (a model).
- **Symptom:** with 32 workers and two of five origins paused, every new connection of the first 4 s was reset.
- **Cause:** the first workers had links only to those two origins ([H623](h623-large-edge-uses-two-origins.md)). An origin also counted as usable
  while any idle worker, which pings every 20 s, still had a report of it, so no other origin replaced it.
- **Fix:** that of H623. An origin also counts as unusable as soon as the first worker has lost it.
- **Cost:** a pause of one link at the moment of an assignment can add the links of one more origin for a minute.
- **Test:** `H624`.
