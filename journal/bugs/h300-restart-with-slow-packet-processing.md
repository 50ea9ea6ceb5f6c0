# H300: a restart of 32 origins is slow if their machines handle few packets (open)

- **Symptom:** with 1,000 edges and four origins on each tunnelled guest, half of the edge machines served 37 s after a restart of all origins, and not all after 64 s. The script killed one region at second 30.
- **Cause:** recovery needs an answer from every origin, over the same saturated path as the edges' handshakes. Timeouts there make edges open more links and contacts ([fleet size](../fleet-size.md#the-storm-of-h244)).
- **Test:** `H300` (manual), with 12 origins, 60 edges and one queue for each four origins. The idle fleet needs 1,100 packets a second of each queue, and an unlimited restart 20,000 packets.

| Packets a second for each queue (one run each) | Unlimited | 6,000 | 3,000 |
|---|---|---|---|
| All edges serve after, s | 1 | 7 | 76 |
| Those 20,000 packets would take, s | | 3 | 7 |
