# B1432: a resumed origin removed healthy edges from DNS

- **Found by:** an independent test (a model) of the fix of [H642](h642-edge-without-heartbeats-stays-in-dns.md).
- **Symptom:** a DNS server that reached one origin left out up to half of the edges for a second when that origin resumed from a pause of 15 s.
- **Cause:** the origin's first replies have heartbeat ages that include its own pause.
- **Fix:** heartbeat ages do not count until 8 s after the server last reached no origin.
- **Cost:** an edge without heartbeats that passes its probes is in DNS for that time.
- **Test:** the manual case `B1432`, which is a race.
